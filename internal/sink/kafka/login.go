package kafka

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// tokenTimeout bounds one call to the identity provider.
const tokenTimeout = 20 * time.Second

// OAuthClient logs in with tokens from OAuth's client credentials grant, and
// fetches a new one when the last is about to expire.
func OAuthClient(grant clientcredentials.Config, transport http.RoundTripper, extensions map[string]string) sasl.Mechanism {
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, &http.Client{Transport: transport, Timeout: tokenTimeout})
	// A provider wants the secret in the header or in the body. The library would try both, but report only the second failure.
	inHeader, inBody := grant, grant
	inHeader.AuthStyle, inBody.AuthStyle = oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams
	var ways atomic.Pointer[[]oauth2.TokenSource] // Both, until one has worked.
	ways.Store(&[]oauth2.TokenSource{inHeader.TokenSource(ctx), inBody.TokenSource(ctx)})
	return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
		var cause error
		for _, way := range *ways.Load() {
			token, err := way.Token()
			if err == nil {
				ways.Store(&[]oauth2.TokenSource{way})
				return oauth.Auth{Token: token.AccessToken, Extensions: extensions}, nil
			}
			if cause == nil || refusesClient(cause) {
				cause = err
			}
		}
		// Not wrapped: the Kafka client would take a network error for the broker's, and retry it in silence.
		failure := errors.New("get an OAuth token: " + cause.Error())
		if refusesClient(cause) {
			return oauth.Auth{}, sink.Fatal(failure)
		}
		return oauth.Auth{}, failure
	})
}

func refusesClient(err error) bool {
	answer, ok := errors.AsType[*oauth2.RetrieveError](err)
	return ok && slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}, answer.Response.StatusCode)
}

// OAuthFile logs in with the token that another program keeps fresh in a file,
// as Kubernetes does. It reads the file for each login.
func OAuthFile(path string, extensions map[string]string) sasl.Mechanism {
	return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
		token, err := os.ReadFile(path)
		if err != nil {
			return oauth.Auth{}, errors.New("read the OAuth token: " + err.Error())
		}
		return oauth.Auth{Token: strings.TrimSpace(string(token)), Extensions: extensions}, nil
	})
}

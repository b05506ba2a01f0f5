package kafka

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"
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
	tokens := grant.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, &http.Client{Transport: transport, Timeout: tokenTimeout}))
	return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
		token, err := tokens.Token()
		if err == nil {
			return oauth.Auth{Token: token.AccessToken, Extensions: extensions}, nil
		}
		// Not wrapped: the Kafka client would take a network error for the broker's, and retry it in silence.
		failure := errors.New("get an OAuth token: " + err.Error())
		if answer, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusesClient(answer.Response.StatusCode) {
			return oauth.Auth{}, sink.Fatal(failure)
		}
		return oauth.Auth{}, failure
	})
}

func refusesClient(status int) bool {
	return status == http.StatusBadRequest || status == http.StatusUnauthorized || status == http.StatusForbidden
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

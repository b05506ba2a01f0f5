package kafka

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/oauth2/clientcredentials"
)

// A provider takes the secret in the header or in the body, and refuses the other way.
func TestAProviderThatFailsOnceIsNotTakenToRefuseTheClient(t *testing.T) {
	for _, inHeader := range []bool{true, false} {
		var failed atomic.Bool
		provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			switch _, _, basic := r.BasicAuth(); {
			case basic != inHeader:
				http.Error(w, `{"error":"invalid_client"}`, http.StatusUnauthorized)
			case !failed.Swap(true):
				http.Error(w, "away", http.StatusServiceUnavailable)
			default:
				fmt.Fprint(w, `{"access_token":"token","token_type":"Bearer"}`)
			}
		}))
		t.Cleanup(provider.Close)
		login := OAuthClient(clientcredentials.Config{ClientID: "id", ClientSecret: "secret", TokenURL: provider.URL}, http.DefaultTransport, nil)
		if _, _, err := login.Authenticate(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("while the provider was away, the login ended with %v", err)
		}
		if _, _, err := login.Authenticate(t.Context(), ""); err != nil {
			t.Errorf("once the provider was back, the login ended with %v", err)
		}
	}
}

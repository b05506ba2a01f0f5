package kafka

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/oauth2/clientcredentials"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A provider takes the secret in the header or in the body, and refuses the other way.
type provider struct {
	inHeader bool
	refusal  int
	revoked  bool
	// outage has a bit for each request to come, which is set if that is to fail: with the status away, or else with no answer.
	outage, away int
}

func (p *provider) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := http.StatusOK, `{"access_token":"token","token_type":"Bearer","expires_in":1}` // So each login needs a new one.
	down := p.outage&1 != 0
	p.outage >>= 1
	switch _, _, basic := r.BasicAuth(); {
	case down && p.away == 0:
		return nil, io.ErrUnexpectedEOF
	case down:
		status, body = p.away, "away"
	case basic != p.inHeader || p.revoked:
		status, body = p.refusal, `{"error":"invalid_client"}`
	}
	header := http.Header{"Content-Type": {"application/json"}}
	return &http.Response{StatusCode: status, Status: fmt.Sprint(status), Header: header, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// endsTheSink reports whether an error is what sink.Fatal makes of its cause.
func endsTheSink(err error) bool { return errors.Is(err, sink.Fatal(errors.Unwrap(err))) }

func TestOnlyAProviderThatRefusesTheSecretEndsTheSink(t *testing.T) {
	const requests = 5
	for _, p := range []provider{
		{inHeader: true, refusal: 401, away: 503}, {inHeader: true, refusal: 400, away: 429}, {inHeader: true, refusal: 403},
		{refusal: 401, away: 503}, {refusal: 400, away: 429}, {refusal: 403},
	} {
		for outage := range 1 << requests {
			p := p
			p.outage = outage
			name := fmt.Sprintf("%+v", p)
			start := func() func() error {
				login := OAuthClient(clientcredentials.Config{ClientID: "id", ClientSecret: "secret", TokenURL: "http://provider"}, &p, nil)
				return func() error {
					_, _, err := login.Authenticate(t.Context(), "")
					return err
				}
			}
			logIn := start()
			for range requests {
				if err := logIn(); err != nil && (endsTheSink(err) || strings.Contains(err.Error(), "invalid_client") || p.away != 0 && !strings.Contains(err.Error(), fmt.Sprint(p.away))) {
					t.Fatalf("%s: an outage was reported as %v, which ends the sink: %t", name, err, endsTheSink(err))
				}
			}
			if err := logIn(); err != nil {
				t.Fatalf("%s: once the provider was back, the login ended with %v", name, err)
			}
			p.revoked = true
			if running, fresh := logIn(), start()(); !endsTheSink(running) || !endsTheSink(fresh) {
				t.Fatalf("%s: a refused secret gave %v, and in a new sink %v", name, running, fresh)
			}
		}
	}
}

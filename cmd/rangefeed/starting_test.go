package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestVerbsThatFollowAStartOfControlWaitForIt(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"clock confirm 2027-01-09T14:30:00Z", "recover control"} {
		var posts atomic.Int64
		control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost || posts.Add(1) < 3 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = w.Write([]byte("{}"))
		}))
		if code, _, stderr := runLine(t, verb+" --control "+strings.TrimPrefix(control.URL, "http://")); code != exitOK {
			t.Errorf("rangefeed %s: %s", verb, stderr)
		}
		control.Close()
	}
}

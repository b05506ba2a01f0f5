package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A control node with a slow disk answers probes at once, and all else late.
func TestStatusLeavesAControlNodeWhoseDiskIsSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "`rangefeed status` can time out while one control node's disk is very slow") {
		return
	}
	slow := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			<-r.Context().Done()
		}
	}))
	defer slow.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer sound.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: []string{slow.Listener.Addr().String(), sound.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // As long as the command waits.
	defer cancel()
	if _, err := admin.Status(ctx); err != nil {
		t.Error(err)
	}
}

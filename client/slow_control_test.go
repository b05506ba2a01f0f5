package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A control node with a slow disk answers probes at once, and all else late.
func TestStatusLeavesAControlNodeWhoseDiskIsSlow(t *testing.T) {
	t.Parallel()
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

func TestStatusPrefersTheControlNodeThatHearsMostStores(t *testing.T) {
	t.Parallel()
	const none, one, two = `{}`, `{"stores":[{"cut_off":true}]}`, `{"stores":[{"cut_off":true},{"cut_off":true}]}`
	for want, answers := range [][]string{{one, two, none}, {two, one, two}} {
		var addresses []string
		for _, answer := range answers {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, answer) }))
			t.Cleanup(node.Close)
			addresses = append(addresses, node.Listener.Addr().String())
		}
		admin, err := client.NewAdmin(client.AdminConfig{Control: addresses})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(admin.Close)
		if status, err := admin.Status(t.Context()); err != nil || len(status.CutOff()) != want {
			t.Errorf("of %v it chose %+v, %v", answers, status, err)
		}
	}
}

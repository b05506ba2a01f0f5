package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func TestAnAuditLeavesAControlNodeThatIsPausedWhileItCounts(t *testing.T) {
	t.Parallel()
	var paused atomic.Bool
	first := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/audit" {
			paused.Store(true)
		}
		if paused.Load() {
			<-r.Context().Done()
		}
	}))
	defer first.Close()
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"count":1,"digest":"00000000000000ff"}`)
	}))
	defer second.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: []string{first.Listener.Addr().String(), second.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if sum, err := admin.Audit(ctx, 0, 1, client.Keys{}); err != nil || sum.Count != 1 {
		t.Errorf("the audit gave %v and the error %v, though the second node would have answered", sum, err)
	}
}

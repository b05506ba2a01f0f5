package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// permitInterval is how often AwaitPermits asks. Each question makes every store visit its replicas.
const permitInterval = 500 * time.Millisecond

// A Permit lets its holder stop one node.
type Permit = adminapi.Permit

// A PermitRequest names the nodes that are to be stopped together.
type PermitRequest struct {
	// Nodes are advertised addresses, or the ids of stores.
	Nodes []string `json:"nodes,omitempty"`
	// Rack adds all the stores of a rack.
	Rack string `json:"rack,omitempty"`
	// Zone adds all the nodes of a zone. With Rack, it only says in which zone that rack is.
	Zone string `json:"zone,omitempty"`
	// Holder names the asker, who may then ask for the same nodes again. No two askers may use the same name.
	Holder string `json:"holder,omitempty"`
	// For is how long the stores may stay down before their replicas are replaced. Default: ten minutes.
	For time.Duration `json:"-"`
}

// TakePermits asks whether some nodes may be stopped. If that would stop a range, control
// or the feed, it grants nothing, and returns an AdminError with the status 409 that says why.
func (a *Admin) TakePermits(ctx context.Context, req PermitRequest) ([]Permit, error) {
	if req.Holder == "" { // A node that gives up may have granted it, and the next must not take that for a stranger's.
		req.Holder = rand.Text()
	}
	body := struct {
		PermitRequest
		Seconds int64 `json:"seconds,omitempty"`
	}{req, int64(math.Ceil(req.For.Seconds()))}
	var reply adminapi.Permits
	for tried, first := 1, int(a.last.Load()); ; tried, first = tried+1, first+1 {
		err := a.callFrom(ctx, first, http.MethodPost, "/v1/permits", body, &reply)
		if refusal, ok := errors.AsType[*AdminError](err); !ok || refusal.Status != http.StatusServiceUnavailable || tried >= len(a.urls) {
			return reply.Permits, err
		}
	}
}

// maxUnknownAsks leaves a capture node ten seconds to rejoin a control node that has restarted, and so does not know it.
const maxUnknownAsks = int(10 * time.Second / permitInterval)

// AwaitPermits repeats TakePermits until the nodes may be stopped, or ctx ends. It passes each refusal to refused.
func (a *Admin) AwaitPermits(ctx context.Context, req PermitRequest, refused func(error)) ([]Permit, error) {
	if req.Holder == "" { // An answer may be lost, and the next question must not meet its permit as a stranger's.
		req.Holder = rand.Text()
	}
	var last error
	for unknown := 0; ; {
		permits, err := a.TakePermits(ctx, req)
		refusal, answered := errors.AsType[*AdminError](err)
		if answered && refusal.Status == http.StatusNotFound && unknown < maxUnknownAsks {
			unknown++
		} else if err == nil || answered && refusal.Status != http.StatusConflict && refusal.Status != http.StatusServiceUnavailable {
			return permits, err
		}
		if last == nil || ctx.Err() == nil {
			last = err
			refused(err)
		}
		if !sleep.For(ctx, permitInterval) {
			return nil, fmt.Errorf("gave up waiting for a permit: %w", last)
		}
	}
}

// ReleasePermits ends the permits of some nodes that will not be stopped after all. With a Holder, it ends only that holder's.
func (a *Admin) ReleasePermits(ctx context.Context, req PermitRequest) error {
	return a.call(ctx, http.MethodPost, "/v1/permits/release", req, &struct{}{})
}

// FinalizeUpgrade raises the cluster version, if every node supports the new one. No node can go back to an older release afterwards.
func (a *Admin) FinalizeUpgrade(ctx context.Context, version uint32) error {
	return a.call(ctx, http.MethodPost, "/v1/upgrade/finalize", map[string]any{"version": version}, &struct{}{})
}

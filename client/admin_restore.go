package client

import (
	"context"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

// A Restore gives the cluster's id, its parent and its losses, once an operator has decided on copied directories.
type Restore = adminapi.Restore

// RestoreCopied has a control that has found its directories to be copies serve under a
// new cluster id. It declares a loss of what the original may have committed since the copy.
func (a *Admin) RestoreCopied(ctx context.Context) (Restore, error) {
	return a.decideOnCopies(ctx, "/v1/restore/copied", map[string]any{"confirm": true})
}

// RestoreMoved has such a control serve as the same cluster. It declares a loss if two or more stores then join from copies too.
func (a *Admin) RestoreMoved(ctx context.Context) (Restore, error) {
	return a.decideOnCopies(ctx, "/v1/restore/moved", map[string]any{"confirm": true})
}

// AcceptCopy lets a store whose directory is a copy go on without the lost stores that it waits for, and declares a loss.
func (a *Admin) AcceptCopy(ctx context.Context, store uint64) (Restore, error) {
	return a.decideOnCopies(ctx, "/v1/stores/accept-copy", map[string]any{"store": store})
}

func (a *Admin) decideOnCopies(ctx context.Context, path string, body any) (reply Restore, err error) {
	err = a.call(ctx, http.MethodPost, path, body, &reply)
	return reply, err
}

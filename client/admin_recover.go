package client

import (
	"context"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

type (
	// A RangeRecovery lists the keys whose ranges have lost their quorums, and what is left of each.
	RangeRecovery = adminapi.RangeRecovery
	// A ControlRecovery lists the stores from which control would be rebuilt, or says that it has been.
	ControlRecovery = adminapi.ControlRecovery
)

// RecoverOptions say which stores a recovery may give up. Without Confirm it only returns its plan.
type RecoverOptions struct {
	Lost    []uint64 `json:"lost,omitempty"`
	Confirm bool     `json:"confirm"`
	// FilesChecked is for a plan of RecoverControl that has UnprovenFiles.
	FilesChecked bool `json:"files_checked,omitempty"`
	// LostCaptures gives up the MissingCaptures of a plan of RecoverControl.
	LostCaptures []string `json:"lost_captures,omitempty"`
}

// RecoverRanges makes new ranges from what is left of those that have lost their quorums, and declares a loss.
// The new ranges take writes once they have been copied to a second store. It may be called again after a failure.
func (a *Admin) RecoverRanges(ctx context.Context, opts RecoverOptions) (reply RangeRecovery, err error) {
	err = a.call(ctx, http.MethodPost, "/v1/recover/ranges", opts, &reply)
	return reply, err
}

// RecoverControl rebuilds a control that was started empty and with --recover, and declares a loss. It may be called again.
func (a *Admin) RecoverControl(ctx context.Context, opts RecoverOptions) (reply ControlRecovery, err error) {
	err = a.call(ctx, http.MethodPost, "/v1/recover/control", opts, &reply)
	return reply, err
}

// ReplaceControl gives the place of a stopped control node to another peer address, and returns the new list of peers.
func (a *Admin) ReplaceControl(ctx context.Context, from, to string) ([]string, error) {
	var reply adminapi.Peers
	err := a.call(ctx, http.MethodPost, "/v1/control/replace", map[string]any{"from": from, "to": to}, &reply)
	return reply.Peers, err
}

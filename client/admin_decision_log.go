package client

import (
	"context"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

// A LogMode is a mode of the log of decisions: "auto", "off", "shadow" or "on".
type LogMode = adminapi.LogMode

// SetDecisionLog switches the log of decisions for the whole cluster. Transactions that begin a second later follow the new mode.
func (a *Admin) SetDecisionLog(ctx context.Context, mode LogMode) error {
	return a.call(ctx, http.MethodPost, "/v1/decision-log", map[string]any{"mode": mode}, &struct{}{})
}

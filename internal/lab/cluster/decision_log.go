package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/version"
)

// decisionLogVariable stands in for an empty Config.DecisionLog, so that any test can be run with the log of decisions.
const decisionLogVariable = "RANGEFEED_TEST_DECISION_LOG"

// SetDecisionLog switches the log of decisions, through the first control node that answers.
func (c *Cluster) SetDecisionLog(ctx context.Context, mode adminapi.LogMode) (err error) {
	for _, n := range c.Controls {
		failure := n.call(ctx, http.MethodPost, "/v1/decision-log", strings.NewReader(fmt.Sprintf(`{"mode": %q}`, mode)), nil)
		if failure == nil {
			return nil
		}
		err = errors.Join(err, failure)
	}
	return err
}

// applyDecisionLog sets the configured mode once, as soon as the cluster's version allows.
func (c *Cluster) applyDecisionLog(ctx context.Context, active version.Cluster) error {
	mode := c.cfg.DecisionLog
	if mode == "" {
		mode = adminapi.LogMode(os.Getenv(decisionLogVariable))
	}
	if mode == "" || active < version.Fourth || c.logSet.Load() {
		return nil
	}
	err := c.SetDecisionLog(ctx, mode)
	c.logSet.Store(err == nil)
	return err
}

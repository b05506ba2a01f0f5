package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/version"
)

const (
	pollInterval = 25 * time.Millisecond
	pollTimeout  = 2 * time.Second
)

// WaitReady waits until every running node serves, and every key has a leader
// and three replicas. It fails at once if a node crashes. No node may be paused.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return poll(ctx, c.Crashed, func() error {
		var control *Node
		for _, n := range c.Nodes() {
			if !n.Running() {
				continue
			}
			if err := n.get(ctx, "/healthz", nil); err != nil {
				return err
			}
			if n.Role == Control {
				control = n
			}
		}
		if control == nil {
			return errors.New("no control node is running")
		}
		var status struct {
			Ready           bool            `json:"ready"`
			Leaderless      int             `json:"leaderless"`
			UnderReplicated int             `json:"under_replicated"`
			ClusterVersion  version.Cluster `json:"cluster_version"`
		}
		if err := control.get(ctx, "/v1/status", &status); err != nil {
			return err
		} else if status.Ready {
			return c.applyDecisionLog(ctx, status.ClusterVersion)
		}
		return fmt.Errorf("not every key is served: %d ranges lack a leader and %d a replica", status.Leaderless, status.UnderReplicated)
	})
}

// WaitHealthy waits until the node serves.
func (n *Node) WaitHealthy(ctx context.Context) error {
	return poll(ctx, n.Crashed, func() error { return n.get(ctx, "/healthz", nil) })
}

func poll(ctx context.Context, fatal, check func() error) error {
	var waitingFor error
	for {
		if err := fatal(); err != nil {
			return err
		}
		err := check()
		if err == nil {
			return nil
		}
		if waitingFor == nil || ctx.Err() == nil {
			waitingFor = err
		}
		if !sleep.For(ctx, pollInterval) {
			return fmt.Errorf("gave up waiting (%w): %w", ctx.Err(), waitingFor)
		}
	}
}

func (n *Node) get(ctx context.Context, path string, reply any) error {
	return n.call(ctx, http.MethodGet, path, nil, reply)
}

func (n *Node) call(ctx context.Context, method, path string, body io.Reader, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	admin := n.cluster.admin()
	req, err := http.NewRequestWithContext(ctx, method, rpc.BaseURL(n.Listen, admin)+path, body)
	if err != nil {
		return err
	}
	req.Close = true
	req.Header.Set("Content-Type", "application/json")
	resp, err := rpc.HTTPClient(admin).Do(req)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s with %s", n.Name, path, resp.Status)
	}
	if reply == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(reply)
}

package cluster

import (
	"context"
	"fmt"

	"github.com/rangefeed/rangefeed/client"
)

// AwaitPermit waits until control allows the node to be stopped.
func (n *Node) AwaitPermit(ctx context.Context, admin *client.Admin) error {
	return n.AwaitPermitWhile(ctx, admin, func(error) {})
}

// AwaitPermitWhile is AwaitPermit, and calls refused after each refusal.
func (n *Node) AwaitPermitWhile(ctx context.Context, admin *client.Admin, refused func(error)) error {
	_, err := admin.AwaitPermits(ctx, client.PermitRequest{Nodes: []string{n.Addr()}, Holder: "lab"}, refused)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// ReleasePermit ends the node's permit as soon as control answers.
func (n *Node) ReleasePermit(ctx context.Context, admin *client.Admin) error {
	return poll(ctx, func() error { return nil }, func() error {
		return admin.ReleasePermits(ctx, client.PermitRequest{Nodes: []string{n.Addr()}})
	})
}

// FinalizeUpgrade raises the cluster version as soon as control allows that, and returns the new one.
func (c *Cluster) FinalizeUpgrade(ctx context.Context, admin *client.Admin) (newest uint32, err error) {
	err = poll(ctx, func() error { return nil }, func() error {
		status, err := admin.Status(ctx)
		if err != nil {
			return err
		}
		newest, _ = status.Upgrade()
		return admin.FinalizeUpgrade(ctx, newest)
	})
	return newest, err
}

package client

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// watchPeers learns of capture nodes as they join, until ctx ends. A Reader can
// stay on one connection for months, and the nodes that it knew when it made it
// may all be replaced meanwhile. By the time that it had to ask for their
// successors, nobody would be left to tell it.
//
// It stays with a node for as long as that answers, and then takes the next.
func (c *Client) watchPeers(ctx context.Context) {
	var known []string
	for turn, address := 0, c.addresses()[0]; ctx.Err() == nil; {
		began := time.Now()
		peers, err := c.awaitPeers(ctx, address, known)
		if err != nil {
			all := c.addresses()
			turn++
			address = all[turn%len(all)]
		} else if !slices.Equal(peers, known) {
			c.learn(peers)
			known = peers
			continue
		}
		// A node that is down, or too old to wait, answers at once.
		sleep.For(ctx, maxRetryPause-time.Since(began))
	}
}

func (c *Client) awaitPeers(ctx context.Context, address string, known []string) ([]string, error) {
	conn, err := c.conn(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, pb.FeedPeersWait+c.cfg.Silence)
	defer cancel()
	reply, err := pb.NewFeedClient(conn).Describe(c.forCluster(ctx), &pb.FeedDescribeRequest{AwaitPeers: true, KnownPeers: known})
	if err != nil {
		return nil, err
	}
	return reply.GetPeers(), c.meet(address, reply)
}

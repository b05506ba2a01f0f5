package client

import (
	"context"
	"errors"
	"slices"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A restoredError is errOtherCluster, from a node whose cluster was restored from the client's own with some losses.
type restoredError struct{ losses []Loss }

func (e *restoredError) Error() string { return errOtherCluster.Error() }
func (e *restoredError) Unwrap() error { return errOtherCluster }

func (e *restoredError) dataLost() error {
	message := "every listed address now answers for a cluster that was restored from the one that was being read, so this program must be started again. " +
		"Its position is then refused if it lies after the backup. Otherwise " + httpapi.ExplainLosses(e.losses)
	return &DataLostError{Message: message, Losses: e.losses, restored: true}
}

// checkInRestored asks the cluster that has taken the place of the client's own whether it holds the position of req.
func (c *Client) checkInRestored(ctx context.Context, req *pb.FeedRequest) error {
	if req.GetHistory() == "" {
		return nil
	}
	successor, err := New(c.cfg)
	if err != nil {
		return err
	}
	defer successor.Close()
	return successor.tryFeed(ctx, &pb.FeedRequest{Version: req.Version, From: req.From, Until: req.From, History: req.History, Keys: req.Keys})
}

// tryFeed returns the refusal of a feed, if any, and reads none of it.
func (c *Client) tryFeed(ctx context.Context, req *pb.FeedRequest) error {
	conn, err := (&follower{reader: new(Reader), client: c, req: req, silence: c.cfg.Silence}).try(ctx)
	if err == nil {
		conn.close()
	}
	return err
}

// Recovered returns the end of the last loss of ranges that the cluster remembers, even below the horizon, or zero.
// A copy that was begun before then may have changes that the store has lost.
func (c *Client) Recovered(ctx context.Context) (Timestamp, error) {
	reply, err := call(ctx, c, pb.FeedClient.Now, &pb.FeedNowRequest{})
	return Timestamp(reply.GetRecovered()), err
}

// RecoveriesUnknown returns up to when the cluster may have forgotten a loss of ranges, which is zero if it has forgotten none.
// It returns nil if the capture node is of a release that does not say.
func (c *Client) RecoveriesUnknown(ctx context.Context) (*Timestamp, error) {
	reply, err := call(ctx, c, pb.FeedClient.Now, &pb.FeedNowRequest{})
	if err != nil {
		return nil, err
	}
	return (*Timestamp)(reply.RecoveriesUnknown), nil
}

// AcceptedLosses returns those of Config.AcceptLoss that a feed or an audit of the changes above from and at or below until overlaps.
// A program can record them beside what it has worked out from that interval.
func (c *Client) AcceptedLosses(ctx context.Context, from, until Timestamp, keys Keys) ([]Loss, error) {
	req, err := Options{From: &from, Until: &until, Keys: keys}.encode()
	if err != nil || len(c.cfg.AcceptLoss) == 0 {
		return nil, err
	}
	for retry := (retrier{client: c}); ; {
		err := c.tryFeed(ctx, req)
		if err == nil {
			return nil, nil
		}
		unaccepted := func(l Loss) bool { return !slices.Contains(c.cfg.AcceptLoss, l.ID) }
		if lost, ok := errors.AsType[*DataLostError](err); ok && !slices.ContainsFunc(lost.Losses, unaccepted) {
			return lost.Losses, nil
		}
		if err := retry.failed(ctx, err); err != nil {
			return nil, err
		}
	}
}

package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Consumer is a name under which checkpoints have been acknowledged.
type Consumer struct {
	Name string
	// TS is the highest timestamp acknowledged or, before the first, where its feed started.
	TS Timestamp
	// Lag is how far TS is behind the oracle.
	Lag time.Duration
	// HoldLeft is how long TS will still hold back garbage collection. It is
	// zero once the hold has lapsed.
	HoldLeft time.Duration
}

// MarshalJSON gives the form of the HTTP API.
func (c Consumer) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Name     string    `json:"name"`
		TS       Timestamp `json:"ts"`
		Time     string    `json:"time"`
		Lag      float64   `json:"lag_seconds"`
		HoldLeft float64   `json:"hold_left_seconds"`
	}{c.Name, c.TS, c.TS.Time().Format(TimeLayout), float64(c.Lag.Milliseconds()) / 1000, float64(c.HoldLeft.Milliseconds()) / 1000})
}

func decodeConsumer(c *pb.FeedConsumer) Consumer {
	return Consumer{
		Name:     c.GetName(),
		TS:       Timestamp(c.GetTs()),
		Lag:      time.Duration(c.GetLagMs()) * time.Millisecond,
		HoldLeft: time.Duration(c.GetHoldLeftMs()) * time.Millisecond,
	}
}

// Reach returns once a capture node has answered. Unlike the other calls, it needs nothing of control or the stores.
func (c *Client) Reach(ctx context.Context) error {
	_, err := call(ctx, c, pb.FeedClient.Describe, &pb.FeedDescribeRequest{})
	return err
}

// Now returns a fresh timestamp, above every commit acknowledged before the call. On a demoted cluster it returns the end of its history.
func (c *Client) Now(ctx context.Context) (Timestamp, error) {
	reply, err := call(ctx, c, pb.FeedClient.Now, &pb.FeedNowRequest{})
	return Timestamp(reply.GetTs()), err
}

// Audit returns the count and digest of the changes above from and at or below
// until, as the stores compute them from their own data. It should equal the
// sum of a Reader's checkpoints over the same interval and keys.
func (c *Client) Audit(ctx context.Context, from, until Timestamp, keys Keys) (Sum, error) {
	encoded, err := keys.encode()
	if err != nil {
		return Sum{}, err
	}
	reply, err := call(ctx, c, pb.FeedClient.Audit, &pb.FeedAuditRequest{From: uint64(from), Until: uint64(until), Keys: encoded, AcceptLoss: c.cfg.AcceptLoss})
	return reply.Decode(), err
}

// Ack records that the named consumer is done with everything at or below ts,
// and creates it if it is new. The history above ts is kept for it, up to
// control's --max-hold. An Ack below an earlier one changes nothing. Nor does
// one of [Reader.Checkpoint], while the consumer's snapshot has passed none.
func (c *Client) Ack(ctx context.Context, name string, ts Timestamp) error {
	if began, _ := c.unloaded.Load(name); began == ts {
		return nil // The name is held there already, and the cluster would take this for the end of its rows.
	}
	err := c.ack(ctx, name, ts, nil)
	if err == nil {
		c.acked.Store(name, ts)
	}
	return err
}

func (c *Client) noteLoaded(name string, checkpoint *Checkpoint) {
	c.unloaded.Delete(name)
	if checkpoint.Partial {
		c.partial.Store(name, checkpoint.TS)
		return
	}
	c.partial.Delete(name)
	if at, _ := timeline.Parse(checkpoint.History); at.Loaded != 0 {
		c.loaded.Store(name, at.Loaded)
	}
}

func (c *Client) ack(ctx context.Context, name string, ts Timestamp, by *pb.SinkRun) error {
	req := c.ackRequest(name, ts)
	req.By = by
	return c.sendAck(ctx, req)
}

// ackRequest says what is now known of the consumer's snapshot. By the time that it is sent, the snapshot may have ended.
func (c *Client) ackRequest(name string, ts Timestamp) *pb.FeedAckRequest {
	noted, _ := c.loaded.Load(name)
	loaded, _ := noted.(Timestamp)
	noted, _ = c.partial.Load(name)
	lastPartial, loading := noted.(Timestamp)
	return &pb.FeedAckRequest{Name: name, Ts: uint64(ts), Loaded: uint64(loaded), Partial: loading && ts <= lastPartial}
}

func (c *Client) sendAck(ctx context.Context, req *pb.FeedAckRequest) error {
	return counted(func(deletions uint64) error {
		try := proto.CloneOf(req)
		try.Deletions = &deletions
		_, err := call(ctx, c, pb.FeedClient.Ack, try)
		return err
	})
}

// counted asks until it has named the consumer's count of deletions. A request that got no answer is
// then harmless after the next deletion. No count is kept between calls, since a restore can lower it.
func counted(ask func(deletions uint64) error) error {
	for deletions := uint64(0); ; {
		err := ask(deletions)
		told, differs := errors.AsType[*deletionsError](err)
		if !differs {
			return err
		}
		deletions = told.count
	}
}

// Consumers lists the named consumers, by name.
func (c *Client) Consumers(ctx context.Context) ([]Consumer, error) {
	reply, err := call(ctx, c, pb.FeedClient.ListConsumers, &pb.FeedListConsumersRequest{})
	var all []Consumer
	for _, consumer := range reply.GetConsumers() {
		all = append(all, decodeConsumer(consumer))
	}
	return all, err
}

// Consumer returns the named consumer, or ErrNoConsumer.
func (c *Client) Consumer(ctx context.Context, name string) (Consumer, error) {
	reply, err := call(ctx, c, pb.FeedClient.GetConsumer, &pb.FeedConsumerName{Name: name})
	return decodeConsumer(reply), naming(name, err)
}

// DeleteConsumer forgets the named consumer and releases its hold. It returns
// ErrNoConsumer if there is none.
//
// It waits for a node that serves. If that node then fails, it returns
// ErrUnavailable, and the deletion may yet happen. Call it again: once it has
// returned nil or ErrNoConsumer, no earlier call can take effect.
func (c *Client) DeleteConsumer(ctx context.Context, name string) error {
	if _, err := c.Now(ctx); err != nil {
		return err
	}
	c.flushAcks(ctx, name) // One that came later would create the name again.
	address := c.addresses()[0]
	err := counted(func(deletions uint64) error {
		_, err := callNode(ctx, c, address, pb.FeedClient.DeleteConsumer, &pb.FeedConsumerName{Name: name, Deletions: &deletions})
		if deletions > 0 && errors.Is(err, ErrNoConsumer) {
			return nil // It existed when the count was told, and that very request may have removed it.
		}
		return err
	})
	if _, unknown := errors.AsType[*nodeError](err); unknown {
		return fmt.Errorf("%w: the deletion of %q may have happened, or may still happen: %s", cmp.Or(ctx.Err(), ErrUnavailable), name, err.Error())
	} else if err == nil || errors.Is(err, ErrNoConsumer) {
		c.unloaded.Delete(name)
	}
	return naming(name, err)
}

func naming(name string, err error) error {
	if errors.Is(err, ErrNoConsumer) {
		return fmt.Errorf("%w: %q", err, name)
	}
	return err
}

type method[Request, Reply any] func(pb.FeedClient, context.Context, Request, ...grpc.CallOption) (Reply, error)

// call tries the best node until one answers, or until a Reader would say that the cluster is another.
func call[Request, Reply any](ctx context.Context, c *Client, m method[Request, Reply], req Request) (Reply, error) {
	for retry := (retrier{client: c}); ; {
		reply, err := callNode(ctx, c, c.addresses()[0], m, req)
		if err == nil {
			c.learn(nil) // A client that only makes calls must hear of nodes that join too.
			return reply, nil
		}
		if errors.Is(err, errOtherCluster) {
			_, verdict := c.survey(ctx, nil, c.cfg.Silence, func([]captureNode) bool { return true })
			if errors.As(verdict, new(*HistoryDivergedError)) || errors.As(verdict, new(*DataLostError)) {
				return reply, verdict
			}
		}
		if err := retry.failed(ctx, err); err != nil {
			return reply, err
		}
	}
}

// callNode waits for as long as the node shows that it is alive, because no
// one timeout suits both an Ack and the Audit of a day.
func callNode[Request, Reply any](ctx context.Context, c *Client, address string, m method[Request, Reply], req Request) (Reply, error) {
	conn, err := c.conn(address)
	if err != nil {
		var none Reply
		return none, err
	}
	var watch sync.WaitGroup
	defer watch.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(c.cfg.Silence / 4):
			}
			ping, done := context.WithTimeout(ctx, c.cfg.Silence)
			if _, err := c.describe(ping, address, nil); errors.Is(err, errSilent) {
				cancel(errSilent)
			}
			done()
		}
	})
	reply, err := m(pb.NewFeedClient(conn), c.forCluster(ctx), req)
	if err == nil {
		return reply, nil
	}
	if ctx.Err() != nil {
		return reply, &nodeError{address, causeOf(ctx)}
	}
	return reply, classify(address, err)
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// readAheadBatches are received and checked while the caller is busy.
	readAheadBatches = 4
	// maxSilenceFactor bounds the doubling of Config.Silence. If a node accepts the feed each time and only then
	// seems silent, a message may be long for the link, and the doubling goes on to maxMessageFactor.
	maxSilenceFactor, maxMessageFactor = 16, 1024
)

// A Reader hands out a feed, with each change once. Its methods other than
// Close, From, NewConsumer, Nodes and Reconnects are for one goroutine at a time.
type Reader struct {
	from        Timestamp
	newConsumer bool
	order       Order
	relayed     bool // Then nobody asks for more than the checkpoint, and nothing else is remembered.
	place       *place
	batches     chan *Batch
	backlog     *backlog
	err         error // Set before batches is closed.
	cancel      context.CancelCauseFunc
	done        chan struct{}
	conn        atomic.Pointer[connection] // The latest.
	reconnects  atomic.Int64
	// noteLoaded, unless it is nil, is given each checkpoint up to the first whole one.
	noteLoaded func(*Checkpoint)
	acks       acks
}

// Read starts a feed, which lasts until ctx ends or the Reader is closed. It
// returns once a node has accepted the request.
func (c *Client) Read(ctx context.Context, o Options) (*Reader, error) {
	at, err := startingPlace(o)
	if err != nil {
		return nil, err
	}
	if o.History = at.history; at.inSnapshot {
		o.Snapshot, o.SnapshotAfter = true, bytes.Clone(at.key)
	} else if at.roll.active {
		o.Rolling, o.SnapshotResume, o.SnapshotAfter = true, at.roll.resume, bytes.Clone(at.roll.row)
	}
	o.AcceptLoss = slices.Concat(c.cfg.AcceptLoss, o.AcceptLoss)
	req, err := o.encode()
	if err != nil {
		return nil, err
	}
	req.AfterTs, req.AfterKey = at.lineage().resumeAfter()
	ctx, cancel := context.WithCancelCause(ctx)
	var relayed *relay
	if o.Relay != nil {
		relayed = &relay{hold: o.Relay, maxEarly: c.cfg.MaxEarlyChanges}
	}
	r := &Reader{order: o.Order, relayed: relayed != nil, place: at, batches: make(chan *Batch, relayed.readAhead()), cancel: cancel, done: make(chan struct{})}
	if !r.relayed && !o.Sink { // Those two choose their own checkpoints.
		r.batches, r.backlog = make(chan *Batch, mergeAheadBatches), &backlog{room: semaphore.NewWeighted(mergeAheadBytes)}
	}
	if o.Consumer != "" && !r.relayed && !o.Sink {
		r.acks = acks{client: c, name: o.Consumer, until: o.Until, keepsOwnPlace: o.History != ""}
		if c.acked.Delete(o.Consumer); o.From != nil {
			r.acks.owed = *o.From // The name may stand further back, and only the caller may move it past those changes.
		}
		r.noteLoaded = func(at *Checkpoint) { c.noteLoaded(o.Consumer, at) }
	}
	f := &follower{reader: r, client: c, req: req, relay: relayed, retry: retrier{client: c}, silence: c.cfg.Silence}
	f.stallPatience.Store(int64(catchUpPatience))
	conn, err := f.connect(ctx)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if req.IfNew != "" && conn.withRows {
		at.inSnapshot, at.roll.active = o.IfNew == BeginWithSnapshot, o.IfNew == BeginWithRolling
	}
	req.IfNew = "" // Later connections have a From.
	r.from, at.tally.checkpoint, at.history = conn.from, conn.from, conn.history
	f.lineage = at.lineage()
	r.newConsumer, f.lineage.tally.maxEarly = conn.newConsumer, relayed.earlyChanges()
	if r.noteLoaded != nil && (at.inSnapshot || at.roll.active) {
		c.unloaded.Store(o.Consumer, r.from)
	}
	if conn.warning != "" {
		c.cfg.Log.Warn(conn.warning)
	}
	if r.newConsumer && !o.Sink {
		c.cfg.Log.Warn("this consumer is new, and has acknowledged nothing yet; if its name is misspelt, remove it with `rangefeed consumer delete`",
			"consumer", o.Consumer, "from", r.from)
	}
	go func() {
		r.err = f.follow(ctx, conn)
		close(r.batches)
		close(r.done)
	}()
	return r, nil
}

// ReadShards starts a Reader for each of [Client.Shards], all from one
// timestamp, for consumers that work in parallel and need no order across keys.
// They cannot share a Consumer, since each would move the others' starting point.
func (c *Client) ReadShards(ctx context.Context, o Options) ([]*Reader, error) {
	if o.Keys.Partition.Of > 1 {
		return nil, errors.New("ReadShards chooses the partitions; use Read for one of your own")
	}
	if o.Consumer != "" {
		return nil, errors.New("the Readers of ReadShards cannot share a Consumer; use Read, with a name for each partition, " +
			"or give From and acknowledge the lowest of their checkpoints")
	}
	shards, err := c.Shards(ctx)
	if err != nil {
		return nil, err
	}
	var readers []*Reader
	for _, o.Keys.Partition = range shards {
		r, err := c.Read(ctx, o)
		if err != nil {
			for _, r := range readers {
				r.Close()
			}
			return nil, err
		}
		readers, o.From = append(readers, r), new(r.From())
	}
	return readers, nil
}

// Next waits for the next batch. After the checkpoint at Options.Until it
// returns io.EOF. If ctx ends first, the Reader stays usable; any other error
// is final.
func (r *Reader) Next(ctx context.Context) (Batch, error) {
	b, err := r.receive(ctx)
	r.pass(b)
	return b, err
}

func (r *Reader) receive(ctx context.Context) (Batch, error) {
	for r.backlog.asked(); ; {
		select {
		case b, ok := <-r.batches:
			if !ok {
				return Batch{}, r.err
			}
			if r.backlog.take(b, r.place.inSnapshot || r.place.roll.active); !b.empty() {
				r.place.begin(*b)
				return *b, nil
			}
		case <-ctx.Done():
			return Batch{}, causeOf(ctx)
		}
	}
}

func (r *Reader) pass(b Batch) {
	if !r.relayed {
		r.place.giveAll(b)
	}
	r.acks.giveBatch(b, r.order)
	r.passCheckpoint(b)
}

// passCheckpoint follows the last row or change that the caller is given of b.
func (r *Reader) passCheckpoint(b Batch) {
	r.place.pass(b)
	r.acks.pass(b.Checkpoint)
	if c := b.Checkpoint; c != nil && r.noteLoaded != nil {
		if r.noteLoaded(c); !c.Partial {
			r.noteLoaded = nil
		}
	}
}

// From returns the feed's starting point.
func (r *Reader) From() Timestamp { return r.from }

// NewConsumer reports whether Options.Consumer had acknowledged nothing when the
// feed began. A program that expects to be resuming should take that as an error.
func (r *Reader) NewConsumer() bool { return r.newConsumer }

// Checkpoint returns the last checkpoint that the caller has been taken past,
// or From. Without [Reader.History] it does not cover the changes that have
// been handed out since, and amid a snapshot it would skip the remaining rows.
func (r *Reader) Checkpoint() Timestamp { return r.place.tally.checkpoint }

// History and [Reader.Checkpoint] are a position that covers exactly what the caller has been
// given, including the item that its loop has now. Save the two with the effects of all that.
// Given as Options.From and Options.History, they go on with the next row or change.
//
// Between two checkpoints it grows by a key, or in KeyOrder by 22 bytes for each change above the
// checkpoint. Amid a rolling snapshot it has some kilobytes. It then suits only this package, with the same Keys and Order.
func (r *Reader) History() string {
	r.acks.keepsOwnPlace = true
	return r.place.String()
}

// Nodes returns an address for each shard: that of the node which brought its last checkpoint, or which the Reader last connected to.
func (r *Reader) Nodes() (addresses []string) {
	for _, n := range r.conn.Load().nodes() {
		addresses = append(addresses, n.address)
	}
	return addresses
}

// Reconnects returns how often the Reader has lost a node, or left one for a better.
func (r *Reader) Reconnects() int { return int(r.reconnects.Load()) }

// Close ends the feed. It waits up to five seconds for the last [Reader.Ack] to
// reach the cluster, and logs a failure. To be told of one, first call [Reader.Flush].
func (r *Reader) Close() {
	r.cancel(ErrClosed)
	<-r.done
	r.acks.close()
}

// A follower is the Reader's goroutine.
type follower struct {
	reader        *Reader
	client        *Client
	req           *pb.FeedRequest // The current connection's.
	relay         *relay
	lineage       *lineage
	retry         retrier
	silence       time.Duration
	slowLink      bool         // See stream.connect.
	stallPatience atomic.Int64 // A time.Duration.
}

// errAskAgain ends a healthy connection, because the request has to change.
var errAskAgain = errors.New("the request has changed")

func (f *follower) follow(ctx context.Context, conn *connection) error {
	for {
		f.lineage.lostRanges = conn.lostRanges
		err := f.drain(ctx, conn)
		conn.close()
		if !errors.Is(err, errAskAgain) {
			if err := f.failed(ctx, err, maxMessageFactor); err != nil {
				return err
			}
			f.reader.reconnects.Add(1)
		}
		l := f.lineage
		if len(l.tally.lumps) > 0 {
			return fmt.Errorf("%w without repeating changes: %s", ErrUnavailable, err.Error())
		}
		f.req.From, f.req.History = new(uint64(l.resume)), l.history
		f.req.KeyOrder = f.wantKeyOrder()
		f.req.Snapshot, f.req.SnapshotOnly, f.req.SnapshotAfter = l.inSnapshot, l.inSnapshot || l.roll.active, l.roll.row
		f.req.Rolling, f.req.SnapshotResume = l.roll.active, l.roll.resume
		if l.inSnapshot {
			f.req.SnapshotAfter = l.after
		}
		f.req.AfterTs, f.req.AfterKey = l.resumeAfter()
		l.reconnected()
		if conn, err = f.connect(ctx); err != nil {
			return err
		}
	}
}

func (f *follower) connect(ctx context.Context) (*connection, error) {
	for {
		conn, err := f.try(ctx)
		if err == nil {
			f.reader.conn.Store(conn)
			return conn, nil
		}
		if lost, ok := errors.AsType[*DataLostError](err); ok && lost.restored {
			err = cmp.Or(f.client.checkInRestored(ctx, f.req), err)
		}
		if err := f.failed(ctx, err, maxSilenceFactor); err != nil {
			return nil, err
		}
	}
}

func (f *follower) failed(ctx context.Context, err error, maxFactor int) error {
	// The next try may itself be silent, behind what is left of the long message.
	f.slowLink = errors.Is(err, errSlow) || f.slowLink && errors.Is(err, errSilent)
	if errors.Is(err, errSilent) {
		f.silence = max(f.silence, min(2*f.silence, time.Duration(maxFactor)*f.client.cfg.Silence))
	}
	return f.retry.failed(ctx, err)
}

// wantKeyOrder falls back to commit order, which is also in order for each key,
// while the changes above the checkpoint are too many to remember.
func (f *follower) wantKeyOrder() bool {
	limit := f.client.cfg.MaxEarlyChanges
	if !f.req.GetKeyOrder() {
		limit /= 2
	}
	return f.lineage.tally.keyOrder && len(f.lineage.tally.early) <= limit
}

// drain hands out conn's batches until it fails, or io.EOF if the feed is complete.
func (f *follower) drain(ctx context.Context, conn *connection) error {
	l := f.lineage
	for {
		if !l.inSnapshot && !l.roll.active {
			switch {
			case f.req.Until != nil && l.resume == Timestamp(f.req.GetUntil()):
				return io.EOF
			case f.req.GetSnapshotOnly() || f.req.GetKeyOrder() != f.wantKeyOrder():
				return errAskAgain
			}
		}
		b, err := conn.next()
		if errors.Is(err, io.EOF) {
			return &nodeError{conn.nodes()[0].address, errEndedEarly}
		}
		if err != nil {
			return err
		}
		f.retry.succeeded()
		if b.Checkpoint != nil || len(b.Rows) > 0 {
			// Later connections need no more patience than the first had.
			f.silence = f.client.cfg.Silence
			f.stallPatience.Store(int64(catchUpPatience))
		}
		received := b.bytes()
		if b, err = l.accept(b); err != nil {
			return err
		}
		b.last, b.sinceCheckpoint = l.last, l.tally.sum
		if !b.empty() {
			if f.reader.backlog.add(ctx, &b) != nil {
				return causeOf(ctx)
			}
			select {
			case f.reader.batches <- &b:
			case <-ctx.Done():
				return causeOf(ctx)
			}
		}
		f.relay.charge(-received)
	}
}

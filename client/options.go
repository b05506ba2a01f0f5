package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An Order is the order in which changes arrive.
type Order int

const (
	// CommitOrder is by timestamp, then key. Transactions arrive whole, and
	// the changes between two checkpoints are exactly that interval's.
	CommitOrder Order = iota
	// KeyOrder is as soon as committed, in order for each key. Changes may
	// arrive long before the checkpoint that covers them.
	KeyOrder
)

// MaxPrefixes is the most prefixes that Keys may name.
const MaxPrefixes = span.MaxPrefixes

// Keys selects keys. The zero value is all of them.
type Keys struct {
	// Prefixes selects the keys that begin with any of them, as one feed in one
	// order under one checkpoint. They may overlap, and exclude Start and End.
	Prefixes [][]byte
	// Prefix, unless it is empty, is one more of Prefixes.
	Prefix []byte
	// Start is inclusive and End exclusive. An empty End means no upper bound.
	Start, End []byte
	Partition  Partition
}

// Check reports why no node would accept k.
func (k Keys) Check() error {
	switch n, p := len(k.given()), k.Partition; {
	case n > 0 && len(k.Start)+len(k.End) > 0:
		return errors.New("give either prefixes, or a start and an end")
	case n > MaxPrefixes:
		return fmt.Errorf("%d prefixes are over the limit of %d", n, MaxPrefixes)
	case p.Index >= max(p.Of, 1):
		return fmt.Errorf("partition %d/%d does not exist: they count from 0", p.Index, p.Of)
	}
	return nil
}

// AllPrefixes returns Prefix and Prefixes in ascending order, without those
// that repeat or extend another. Two ways to write one selection give the same.
func (k Keys) AllPrefixes() [][]byte { return span.Outermost(k.given()) }

func (k Keys) given() [][]byte {
	if len(k.Prefix) == 0 {
		return k.Prefixes
	}
	return append([][]byte{k.Prefix}, k.Prefixes...)
}

func (k Keys) encode() (*pb.FeedKeys, error) {
	if err := k.Check(); err != nil {
		return nil, err
	}
	m := &pb.FeedKeys{Start: k.Start, End: k.End, Partition: pb.NewFeedPartition(k.Partition)}
	switch prefixes := k.AllPrefixes(); {
	case len(prefixes) == 1:
		sp := span.Prefix(prefixes[0])
		m.Start, m.End = sp.Start, sp.End
	case len(prefixes) > 1:
		// A node too old to know of prefixes refuses these empty bounds. Given
		// none, it would send every key, with digests that agree.
		m.Prefixes, m.Start, m.End = prefixes, prefixes[0], prefixes[0]
	}
	return m, nil
}

// Options say what to read. The zero value is every change from now on.
type Options struct {
	// From asks for the changes strictly above it; write new(ts). Nil means the
	// Consumer's acknowledged checkpoint, or without a Consumer now.
	From *Timestamp
	// History is that of the checkpoint that From came from. With it, a cluster
	// that does not hold everything up to From refuses with a
	// [*HistoryDivergedError]. Without it, nothing can tell. One from [Reader.History]
	// also says what was handed out beyond From, and the feed goes on after that.
	History string
	// Until ends the feed after a checkpoint of exactly this timestamp, which
	// may lie in the future. Nil means never.
	Until *Timestamp
	Keys  Keys
	Order Order
	// Interval is the least time between two checkpoints, up to a second. Changes do not wait for it. It is not needed
	// to keep up: a caller that is slower than the checkpoints gets those that have arrived meanwhile as one.
	Interval time.Duration
	// Before adds each change's previous value.
	Before bool
	// Confirmed waits until the stores have applied each change, even where the cluster's log of decisions would deliver it
	// sooner. Such a change outlasts the loss of all control nodes. It is not for KeyOrder.
	Confirmed bool
	// Snapshot first reads every live key as of From, in key order, and then
	// a checkpoint equal to From.
	Snapshot bool
	// SnapshotAfter resumes a snapshot that an earlier process began: only the
	// rows above this key are read. It needs that snapshot's From.
	SnapshotAfter []byte
	// Rolling is Snapshot for large data, and implies it. It gives the same rows and changes, but reads from all stores at
	// once, and does not wait with the changes, so From need not be kept from collection until the last row. Rows come in no
	// order, each before any change of its key. The first checkpoint that is not [Checkpoint.Partial] follows the last row.
	Rolling bool
	// SnapshotResume resumes a rolling snapshot from the last [Progress.Resume], with the last checkpoint as From and the
	// last row since that progress as SnapshotAfter. [Reader.History] has all of that, and is simpler to save.
	SnapshotResume string
	// Consumer names the reader. A name that does not exist gets a [*RefusedError], unless IfNew,
	// From or a snapshot says where it begins. It is then created there, and resumes from there until
	// its first [Client.Ack]. See [Reader.NewConsumer]. A name belongs to the Keys of its first feed,
	// and others get a [*RefusedError], so each partition needs a name of its own.
	Consumer string
	// IfNew is where the Consumer begins if its name does not exist. A name that exists resumes,
	// so the same Options serve the first start and every restart. From overrides it.
	IfNew Beginning
	// Sink makes Consumer the name of a program that calls [Client.ReportSink] and always
	// gives its own From. It may then read any keys, and no other reader may use the name.
	Sink bool
	// AcceptLoss adds to Config.AcceptLoss, for this feed.
	AcceptLoss []string
	// Relay is for a server that passes many feeds on, as a capture node does. The Reader then
	// reads no further ahead than it must, and calls Relay to be charged for the bytes that it holds.
	// In KeyOrder it goes on beyond Config.MaxEarlyChanges with sums alone, and
	// ends with ErrUnavailable if it would then have to reconnect.
	Relay func(bytes int) (release func())

	slots *pb.FeedSlots // A Worker's.
}

func (o Options) encode() (*pb.FeedRequest, error) {
	keys, err := o.Keys.encode()
	if err != nil {
		return nil, err
	}
	if o.Interval < 0 || o.Interval > change.MaxInterval {
		return nil, &RefusedError{Message: fmt.Sprintf("the interval must be from 0s to %s, not %s", change.MaxInterval, o.Interval)}
	}
	req := &pb.FeedRequest{
		IntervalMs:     uint32(o.Interval.Milliseconds()),
		Version:        pb.FeedVersion,
		Keys:           keys,
		KeyOrder:       o.Order == KeyOrder,
		Before:         o.Before,
		Confirmed:      o.Confirmed,
		Snapshot:       o.Snapshot && !o.Rolling,
		Rolling:        o.Rolling,
		SnapshotResume: o.SnapshotResume,
		SnapshotAfter:  o.SnapshotAfter,
		SnapshotOnly:   o.Snapshot || o.Rolling,
		Consumer:       o.Consumer,
		Sink:           o.Sink,
		Slots:          o.slots,
		KnowsLoaded:    true,
		History:        o.History,
		AcceptLoss:     o.AcceptLoss,
	}
	if o.From != nil {
		req.From = new(uint64(*o.From))
	} else if req.IfNew = string(o.IfNew); o.IfNew != "" && o.IfNew != BeginNow {
		// One node then settles the start for all shards, and one that is too old to know IfNew refuses.
		req.SnapshotOnly = true
	}
	if o.Until != nil {
		req.Until = new(uint64(*o.Until))
	}
	return req, nil
}

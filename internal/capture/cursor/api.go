// Package cursor reads one shard's feed: the changes above a timestamp, with
// checkpoints that prove them complete.
//
// # Promises
//
//   - Each change that matches the request comes exactly once, and a key's
//     changes come oldest first.
//   - A checkpoint follows every change at or below it, and none follows it.
//   - Checkpoints strictly increase, exceed From and never exceed Until. They
//     keep coming during a replay and when nothing is written.
//   - History that is gone ends the cursor with a *timestamp.TooOldError, never a gap.
//   - A ByKey cursor goes on with other keys while a range is stuck. Where the log has a gap it does
//     so once calls of Next have timed out for some seconds, and later ends with ErrReopen.
//
// Checking a request against the oracle and the horizon is left to the caller.
package cursor

import (
	"context"
	"errors"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ErrReopen ends a ByKey cursor that could go on only by repeating changes. One that
// is opened at its last checkpoint gets further.
var ErrReopen = errors.New("the feed has gone on past a range that was stuck, and must be resumed from its last checkpoint")

// An Order says when a change is delivered.
type Order int

const (
	// ByCommit delivers by (timestamp, key), once the checkpoint has passed.
	ByCommit Order = iota
	// ByKey delivers a change as soon as it arrives, ordered only per key.
	ByKey
)

// A Request selects the changes above From and at or below Until.
type Request struct {
	From timestamp.TS
	// Until is timestamp.Max for a feed without end. It may lie in the future.
	Until     timestamp.TS
	Keys      span.Set
	Partition change.Partition
	Order     Order
	// Confirmed keeps the cursor to what the stores have applied, though the join may have taken the log further.
	// It is for ByCommit only.
	Confirmed bool
	// Quiet says that the reader is in no hurry for checkpoints that cover no change.
	Quiet bool
	// Slots, if set, leaves out the changes of other slots. The sums are still those of all. It is for ByCommit only.
	Slots *Slots
	// Previous gives each change with the value that it has replaced, or as a delete if it has replaced none. All of
	// that comes from the stores, so it suits only a reader that is far behind. It is for ByCommit only.
	Previous bool
}

// MaxBatchBytes bounds a batch's changes, unless it holds a single larger one. A
// few cursors at a time may return wideBlocks times as much; see Config.WideCursors.
const MaxBatchBytes = 64 << 10

// wideBlocks makes a batch that just fits in one pooled gRPC message.
const wideBlocks = 3

// A Batch is some changes and then, optionally, a checkpoint. It has at least
// one of the two.
type Batch struct {
	// Changes is read-only, and valid until the cursor's next Next or Close.
	Changes change.Block
	// Lasting says that Changes stay valid for good, so a sender need not copy them.
	Lasting bool
	// Checkpoint is 0 if the batch has none.
	Checkpoint timestamp.TS
	// Sum covers the request's changes above the previous checkpoint, or From,
	// and at or below Checkpoint. With ByKey, those are not the changes that
	// were delivered between the two.
	Sum change.Sum
}

// A Blocker is what keeps a checkpoint back.
type Blocker struct {
	// Store is 0 if no store serves the range.
	Store   uint64
	Laggard *pb.Laggard
}

// A Cursor is one reader's position. It is not safe for concurrent use.
type Cursor interface {
	// Next waits for the next batch. After the checkpoint at Until, or at once
	// if Until equals From, it returns io.EOF. If ctx ends first, it returns
	// ctx.Err() and the cursor stays usable with no work lost, so a deadline
	// can time heartbeats. Any other error is final.
	Next(ctx context.Context) (Batch, error)
	// HeldBy returns what holds back the checkpoint of the request's keys, or
	// nil if that is not known or the cursor is only replaying.
	HeldBy() *Blocker
	// Close releases the cursor.
	Close()
}

// An Opener opens cursors on the changes of this node's own shard.
type Opener interface {
	// Open does not block. The cursor yields the keys that are in both the
	// shard and the request.
	Open(req Request) Cursor
}

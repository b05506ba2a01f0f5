package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An Env is the world outside the host. None of its methods may block, or call
// the host before returning.
type Env interface {
	// Send takes a frame for a peer. Frames may be lost, but not reordered.
	Send(store uint64, frame []byte)
	// Sync calls wait elsewhere, and then Host.Synced.
	Sync(wait func())
	// Read calls read elsewhere.
	Read(read func())
	// TimePushReads returns a function that reports, within Read, whether the pushes that have just come have been read for long enough.
	TimePushReads() (enough func() bool)
	// LookUp calls read elsewhere, and then finish as an input of the host.
	LookUp(read, finish func())
	// Push gives the call's pushes to Host.Push on its store, and at last calls Host.Pushed.
	Push(*push.Call)
	// Locate asks control for the ranges of some keys, and at last calls Host.Located.
	Locate(keys [][]byte)
	// SendSnapshot calls Host.OpenSnapshot when it has room, and at last Host.SnapshotSent.
	SendSnapshot(Transfer)
	// Report tells control of a range that is led here, and Unreport that it is not.
	Report(*pb.RangeState)
	Unreport(rangeID uint64)
	// SlowPeer says that a peer has become slow, which control should hear at once.
	SlowPeer()
	// Behind says that a peer has seen writes that this disk lacks, or with 0 that a merge
	// shows it. The store must stop at once, and rejoin empty.
	Behind(peer uint64)
	// Fatal is told that the engine cannot be read. It does not return.
	Fatal(error)
}

// An Observer hears, in order, what happens to the ranges that are led here.
type Observer interface {
	// Lead says that every earlier commit of r is in the engine.
	Lead(r *pb.Range, term uint64)
	Unlead(rangeID uint64)
	// Split says that parts[0] has shrunk, and that the rest are led at term.
	Split(parts []*pb.Range, term uint64)
	Merge(merged *pb.Range, rightID uint64)
	// Commit must copy what it keeps.
	Commit(rangeID uint64, c change.Change)
	// Watermark follows every Commit that it covers.
	Watermark(*pb.Watermark)
}

// Limits bound what a host holds. Tests shrink them to reach rare paths.
type Limits struct {
	// LogBytes bounds the entries kept for one range's followers that lag, and with SpareLogBytes those of all
	// ranges together. Beyond that, the furthest behind get snapshots.
	LogBytes, SpareLogBytes int
	// CopyBytes bounds, apart from those, the entries that are to follow snapshots. See copies.go.
	CopyBytes int
	// All replicas are saved once JournalBytes have been journalled, and one is by itself once
	// about UnsavedLocks of its own would have to be written. That bounds the work of a save.
	JournalBytes, UnsavedLocks int
	// Transaction is the most that one transaction may lock in a range. See [lockquota.Quota].
	Transaction txn.Size
	// AppendBytes bounds one message of entries.
	AppendBytes uint64
	// CatchUpBytes is about what a peer that has been away is sent in one tick.
	CatchUpBytes int
	// UncommittedBytes and WaitingRequests bound one range's backlog. Beyond
	// them, requests are refused as busy.
	UncommittedBytes uint64
	WaitingRequests  int
	Admission        admission.Limits
	// Readers is how many reads of the disk may be under way for small prewrites. See lookups.go.
	Readers int
	// PromptRanges is how many ranges may be busy and still get a heartbeat at every tick.
	PromptRanges int
	// SweepVersions bounds the garbage deleted in one turn.
	SweepVersions int
	// Recent bounds the committed changes that are kept for new subscriptions.
	Recent recent.Limits
}

// DefaultLimits suit a real store.
func DefaultLimits() Limits {
	return Limits{
		LogBytes: 192 << 20, CopyBytes: 128 << 20, JournalBytes: 16 << 20, UnsavedLocks: 512, Transaction: txn.DefaultLimit(), AppendBytes: 1 << 20, CatchUpBytes: 256 << 10,
		UncommittedBytes: 32 << 20, WaitingRequests: 4096, SweepVersions: 1024, PromptRanges: 16, Readers: 64,
		Admission: admission.DefaultLimits(),
		Recent:    recent.Limits{Segments: 256, SegmentBytes: 256 << 10, Age: 10 * time.Second},
	}
}

// Config is what a host needs to run.
type Config struct {
	Store, Incarnation uint64
	// First says, on control's word, that this store has never run before. The disk cannot tell.
	First bool
	// Fence was taken from the oracle after the last process ended.
	Fence    timestamp.TS
	Engine   engine.Engine
	Env      Env
	Observer Observer
	// Gap returns the latest gap in the log of decisions, as of the last fence or later. It is nil where there is no log.
	Gap    func() sequence.Gap
	Limits Limits
	// Fifth reports whether the formats of cluster version 5 may be used. If it is nil, they may.
	Fifth func() bool
	// Offer, if set, is given each logged part as its locks are proposed, and must copy what it keeps. Serials count from 1.
	Offer func(serial uint64, part *txn.Effects)
	// RecordStarts asks control to record incarnations, by store, and at last calls Host.StartsRecorded. It is
	// bound by the rules of an Env. If it is nil, every start counts as recorded.
	RecordStarts func(map[uint64]uint64)
	// Partings are those that control has handed to this start.
	Partings []*pb.Parting
	// Part sends control a request until it has been carried out, and then calls Host.Parted. It is bound by the rules of an Env.
	Part func(*pb.PartRequest)
}

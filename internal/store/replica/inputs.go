package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file has all that goes into a host between two calls of Flush, except ticks. The inputs
// that are rare, and need to know the state of Raft, begin by draining it.

// From clients, and from other stores on their behalf.

// Submit queues a request. It runs at the end of this turn, if the turn has room for it.
func (h *Host) Submit(req *Request) { h.scheduler.submit(req) }

// Delay returns how long a new transaction's work waits here just now, beyond what is unavoidable.
func (h *Host) Delay() time.Duration { return h.scheduler.delay() }

// Push answers some store's pushes. They wait in no queue and for no latch. It calls
// done at once, or from within Env.Read if some of the answers are on disk.
func (h *Host) Push(pushes []txn.Push, done func([]txn.Status)) { h.pushes.answer(pushes, done) }

// Pushed takes the answers to a call that was given to Env.Push, or nil if it failed.
func (h *Host) Pushed(call *push.Call, answers []txn.Status) { h.pushes.pushed(call, answers) }

// Located takes what was found of the keys that were given to Env.Locate.
func (h *Host) Located(ranges []*pb.RangeState) { h.pusher.Located(ranges) }

// From peers and the disk.

// Receive takes a frame from a peer, and keeps it.
func (h *Host) Receive(f *peers.Frame) { h.inbox.receiveFrame(f) }

// Suspect gives up on a peer until it is heard again. A caller that knows its
// process to be gone can save the wait for silence. Being wrong costs only time.
func (h *Host) Suspect(store uint64) {
	h.driver.drain()
	h.elections.suspect(h.peers.Get(store))
}

// Synced says that the wait given to Env.Sync has returned.
func (h *Host) Synced() { h.storage.finishSync(h.driver.release) }

// SetRoom says how much room the store's disk has. Its peers hear of that in every frame.
func (h *Host) SetRoom(room engine.Room) {
	h.storage.room.level = room
	h.storage.announceRoom()
}

// SetSpace takes a measurement of the store's disk, and what AppliedBytes had returned before that was made.
func (h *Host) SetSpace(space engine.Space, appliedBytes int) {
	h.storage.room.space, h.storage.room.measuredAt = space, appliedBytes
	h.storage.announceRoom()
}

// AppliedBytes counts the entries that will write no more than the engine has been given, and than LockedBytes says.
func (h *Host) AppliedBytes() int {
	h.storage.disk.Commit()
	return h.replicas.appendedBytes - h.replicas.unappliedBytes
}

// ClaimedBytes is what the entries that it has taken since that measurement may write.
func (h *Host) ClaimedBytes() int { return h.storage.claimed() }

// SaveAll empties the journal now. The host does so by itself only after entries, and not after sweeps or snapshots.
func (h *Host) SaveAll() {
	h.driver.drain()
	h.storage.saveAll()
}

// LockedBytes is about what the commits of all the store's locks would write.
func (h *Host) LockedBytes() int { return h.scheduler.quota.Held.Bytes }

// Snapshots.

// OpenSnapshot takes the snapshot for t, or returns nil if it is no longer
// wanted. The caller must Read it.
func (h *Host) OpenSnapshot(t Transfer) *Snapshot {
	h.driver.drain()
	return h.snapshots.open(t)
}

// SnapshotSent ends a transfer. If the replica has the snapshot it says so
// itself once that is synced, and otherwise it is probed again.
func (h *Host) SnapshotSent(t Transfer, installed bool) { h.snapshots.sent(t, installed) }

// PassOn hands a range that is led here to the next of its voters that keeps up, if there is one.
func (h *Host) PassOn(rangeID uint64) {
	h.driver.drain()
	h.handover.passOn(rangeID)
}

// CheckSnapshot says why a snapshot would be refused, before its keys are sent.
func (h *Host) CheckSnapshot(header *pb.SnapshotHeader) error {
	h.driver.drain()
	return h.snapshots.check(header)
}

// InstallSnapshot offers Raft a snapshot that has all its keys, and is finished.
func (h *Host) InstallSnapshot(in *Incoming) error {
	h.driver.drain()
	return h.snapshots.offer(in)
}

// From control.

// Fence takes a timestamp that the oracle has just handed out. Leadership is
// confirmed after this call, and a watermark follows. The caller must ask for each
// fence only after it has got the one before, and submit no request that came after a fence
// that it has yet to pass on.
func (h *Host) Fence(fence timestamp.TS) {
	h.clock.OwnFence = max(h.clock.OwnFence, fence)
	h.clock.Observe(fence)
	h.clock.Fences++
	h.watermarks.hearGap(fence)
}

// SetCeiling takes the ceiling of the latest timeline that the store has heard of. If that stays
// below the fences, no two-phase transaction can commit here, so the store hands over its leaders.
func (h *Host) SetCeiling(ts timestamp.TS) { h.handover.ceiling = ts }

// Bootstrap creates the cluster's first range, if this store is named in it and has
// not yet heard of it some other way.
func (h *Host) Bootstrap(first *pb.Range) { h.lifecycle.bootstrap(first) }

// Step carries out one of control's orders, and calls done in some later turn or this one.
func (h *Host) Step(req *pb.StepRequest, done func(*pb.StepResponse)) {
	h.driver.drain()
	h.operator.start(req, done)
}

// StartsRecorded takes control's answer to Config.RecordStarts: those of the starts that are on record.
func (h *Host) StartsRecorded(recorded map[uint64]uint64) {
	h.driver.drain()
	h.inbox.startsRecorded(recorded)
}

// Parted says that control has carried out the request that was given to Config.Part.
func (h *Host) Parted() { h.parting.Recorded() }

// LearnAbsences takes a store's entry in the roster, which says whether the host may part from it.
func (h *Host) LearnAbsences(s *pb.StoreInfo) { h.parting.Learn(s) }

// SetClusterSize says how many stores there are.
func (h *Host) SetClusterSize(stores int) {
	h.watermarks.setClusterSize(stores)
	h.pushes.parts.SetClusterSize(stores)
	h.pushes.pusher.SetClusterSize(stores)
	h.handover.stores = stores
}

// SetGoneStores says which stores control has removed for good. The host ignores their
// frames, and forgets each once no range here names it. It must remember all other
// peers, because both ends of a link number its frames, and because it may be the only
// one that can tell when a peer's disk has been set back.
func (h *Host) SetGoneStores(gone func(store uint64) bool) { h.peers.Gone = gone }

// SetLostStores says whose disks control has declared lost. No replica waits to hear from them.
func (h *Host) SetLostStores(lost func(store uint64) bool) { h.rejoin.Lost = lost }

// Doubts returns keys of the replicas that may have been left behind by a
// move or a merge. Pass what control knows of each key to Reconcile.
func (h *Host) Doubts() (keys [][]byte) { return h.remover.doubts() }

// Reconcile removes the replica that holds key, if known, which was true at
// some time, proves that it is no longer wanted.
func (h *Host) Reconcile(key []byte, known *pb.Range) {
	h.driver.drain()
	h.remover.reconcile(key, known)
}

// Evacuate takes control's order to hand over every range that is led here.
//
// At first it spares those in which a large transaction is committing. That may be all that
// makes the store slow, and a new leader would hold the checkpoint for longer still.
func (h *Host) Evacuate() { h.handover.evacuate() }

// Recovery.

// ListReplicas describes every replica, those that have yet to receive their ranges too.
func (h *Host) ListReplicas() []*pb.HeldReplica {
	h.driver.drain()
	return h.monitor.listReplicas()
}

// Replace ends a replica whose range has lost its quorum, and makes new ranges from its versions. It may be repeated.
func (h *Host) Replace(order *pb.Replacement) error {
	h.driver.drain()
	return h.lifecycle.replace(order)
}

// SaveNote writes a key that belongs to the caller, and has it synced soon.
func (h *Host) SaveNote(note engine.Pair) {
	h.storage.write(note)
	h.storage.requestSync()
}

// A planned stop.

// Stop makes the host hand over all that it leads, and never campaign again.
func (h *Host) Stop() { h.handover.stop() }

// CanHandOver reports whether some led range has a quorum without this store.
func (h *Host) CanHandOver() (can bool) { return h.handover.canHandOver() }

// PartFromAll ends a planned stop: the host listens to no peer again, and has control record that.
// It does nothing, and returns false, if this start has taken no part in any range.
func (h *Host) PartFromAll() bool {
	h.driver.drain()
	return h.parter.partFromAll()
}

// Garbage collection.

// RaiseHorizon lets the host collect garbage up to horizons that control has durably
// published, and makes it refuse transactions' reads and new locks below the highest of them.
func (h *Host) RaiseHorizon(to horizons.Map) { h.storage.raiseHistory(to) }

// Horizons returns the timestamps above which each key has all its versions.
func (h *Host) Horizons() horizons.Map { return h.clock.History }

// Spare keeps the versions above those timestamps from being collected, even below their horizons.
func (h *Host) Spare(above horizons.Map) { h.collector.spared = above }

// NextSweep returns the next sweep that is due, or nil at the end of a pass over
// all replicas. Call its Run elsewhere, and then FinishSweep.
func (h *Host) NextSweep() (s *Sweep) { return h.collector.nextSweep() }

// SweepEagerly says whether room on the disk matters more than the reads that sweeps take.
func (h *Host) SweepEagerly(eager bool) { h.collector.eager = eager }

// TakeWaste returns where the engine should now compact: in the ranges of which over one part in share has
// been collected and not written over, and in those that have left. The next call does not repeat them.
func (h *Host) TakeWaste(share uint64) []engine.Bounds { return h.collector.takeWaste(share) }

// VacatedBytes returns that one of the [Counts].
func (h *Host) VacatedBytes() uint64 { return h.counts.VacatedBytes }

// FinishSweep deletes what Run found, and reports whether to Run again.
func (h *Host) FinishSweep(s *Sweep) (more bool) { return h.collector.finishSweep(s) }

// For the feed's catch-ups.

// View returns a view that holds every commit applied so far, and its horizon.
func (h *Host) View() (engine.View, timestamp.TS) { return h.storage.disk.View(), h.clock.Horizon }

// LastWrite returns a timestamp that no version of the range is above.
func (h *Host) LastWrite(rangeID uint64) timestamp.TS {
	if r := h.replicas.byID[rangeID]; r != nil && r.desc != nil {
		return r.table.LastWrite
	}
	return timestamp.Max
}

// Recent answers q from the changes of a range that are still in memory, as
// recent.Log.Since does. The store must lead the range.
func (h *Host) Recent(rangeID uint64, q recent.Query) (changes []change.Record, readBytes int, complete bool) {
	return h.recent.Since(h.replicas.byID[rangeID].tail, q)
}

// Reports.

// Stats costs nothing for a range that has a leader and has caught up.
func (h *Host) Stats() Stats {
	s := h.monitor.stats()
	s.Load = h.upkeep.meter.last
	for _, peer := range s.Peers {
		peer.OutrunReplicas = h.upkeep.outrun[peer.StoreId]
	}
	return s
}

// SplitKey returns a range's span, and a key that about halves its requests. The
// key is nil if there is none, as when one key is hot or the keys only ascend.
func (h *Host) SplitKey(rangeID uint64) (sp span.Span, key []byte, err error) {
	return h.monitor.splitKey(rangeID)
}

// BeginRoll begins a check of the health of replication. It visits every replica.
func (h *Host) BeginRoll() *Roll {
	h.driver.drain()
	return h.monitor.beginRoll()
}

// AnswerRoll says how the roll stands. A range that was behind, and is no longer led here, leaves it together with its share.
func (h *Host) AnswerRoll(roll *Roll) *pb.RollResponse { return h.monitor.answerRoll(roll) }

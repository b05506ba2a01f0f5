package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/lockquota"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// saveInterval bounds what a restart has to apply again.
	saveInterval = 2 * time.Second
	// All replicas are saved once they have the unsaved locks of so many full ones.
	unsavedRanges = 16
)

// storage writes the replicas' entries and records, syncs them once a turn, and
// holds back the messages that promise that something is on disk.
type storage struct {
	*base
	peers    *peers.Set
	quota    *lockquota.Quota
	replicas *registry

	disk *logstore.Journal
	room diskRoom
	// recorded mirrors the engine's records of ranges, those of removed replicas too, so that the loop need not read them.
	recorded map[uint64]briefRecord

	cleared []span.Span // The latest spans that were given up, until the collector has them compacted.

	unsaved      set // Needs something that is only in the journal.
	unsavedLocks int // Of all tables. Each upkeep corrects it for the replicas that have gone.
	saveAt       time.Duration
	savedIn      uint64 // The record of the journal that the last save of all replicas wrote.

	// held waits for the next sync, and heldInSync for the one that is under way.
	held, heldInSync           []heldMessage
	syncing, syncRequested     bool
	syncingTo                  uint64 // A record of the journal.
	syncingSince, lastSyncTime time.Duration
	tickLateness               time.Duration // How late the latest ticks have been, at the most.
}

func replicaKey(rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{engine.ReplicaPrefix}, rangeID)
}

func storeKey() []byte { return []byte{engine.MetaPrefix, 's'} }

// A heldMessage waits for a sync. It has one of raft, ack and note.
type heldMessage struct {
	r    *replica
	raft *raftpb.Message
	ack  ack
	note *peers.Message
}

// append adds entries to r's log, and to the journal's next record.
func (st *storage) append(r *replica, entries []*raftpb.Entry) {
	if kept := entries[0].GetIndex() - 1; kept < r.log.Last() { // What is replaced was never applied.
		r.replayTo = min(r.replayTo, kept)
	}
	st.replicas.extend(r, entries)
	if r.merge != nil {
		// With the leader's count of synced writes on disk, we can always refuse a copy of its disk that lacks the freeze.
		st.write(st.storeRecord())
	}
	st.disk.Add(r.rangeID, r.commit, entries)
	st.unsaved.add(r)
}

// sync starts one if anything waits for it. Only one runs at a time, so a slow
// disk gets larger batches and not a longer queue.
func (st *storage) sync() {
	if st.disk.NewBytes > st.limits.JournalBytes || st.unsavedLocks > unsavedRanges*st.limits.UnsavedLocks {
		st.saveAll()
	}
	if st.syncing || len(st.held) == 0 && !st.syncRequested {
		return
	}
	st.held, st.heldInSync = st.heldInSync, st.held
	st.syncing, st.syncingSince = true, st.clock.Now
	st.syncRequested = false
	st.counts.Syncs++
	wait := st.disk.Sync()
	st.syncingTo = st.disk.Last
	st.env.Sync(wait)
}

// requestSync has all that is written so far synced soon. It returns a count of synced writes that no disk without those has.
func (st *storage) requestSync() uint64 {
	st.disk.Commit()
	st.syncRequested = true
	return st.disk.Last + 1
}

// syncTime is about how long a sync takes, rounded down to ticks. A sync waits for a core to begin, to end and to
// be heard of, each time about as long as a tick does. That is not the disk's time, and larger batches would add to it.
func (st *storage) syncTime() time.Duration {
	took := st.lastSyncTime
	if st.syncing {
		took = max(took, st.clock.Now-st.syncingSince)
	}
	return max(took-TickInterval-waitsInSync*st.tickLateness, 0)
}

func (r *replica) image() *pb.RangeImage {
	if r.desc == nil {
		return nil
	}
	term, _ := r.log.Term(r.applied) // The log never forgets past applied.
	return &pb.RangeImage{
		Range: r.desc, Index: r.applied, Term: term,
		LastWrite: uint64(r.table.LastWrite), Bytes: r.table.Bytes, Unmeasured: r.table.Unmeasured, Merge: r.merge, Frozen: r.frozen, Splits: r.splits,
		Swept: uint64(r.table.Swept), Kept: uint64(r.table.Kept), Unswept: r.table.Unswept,
	}
}

// A briefRecord is a [pb.ReplicaRecord] without its image.
type briefRecord struct{ replica, goneBelow, term, vote uint64 }

func (st *storage) remember(rangeID uint64, record *pb.ReplicaRecord) {
	st.recorded[rangeID] = briefRecord{record.Replica, record.GoneBelow, record.Term, record.Vote}
}

// newRecord returns a pair that the caller must write.
func (st *storage) newRecord(rangeID uint64, record *pb.ReplicaRecord) engine.Pair {
	st.remember(rangeID, record)
	return pairOf(replicaKey(rangeID), record)
}

func (st *storage) record(r *replica) engine.Pair {
	return st.newRecord(r.rangeID, &pb.ReplicaRecord{
		Replica: r.id, Term: r.term, Vote: r.vote, Image: st.imageOf(r), LogFrom: r.logFrom, CaughtUpIn: r.rejoin.CaughtUpIn,
	})
}

func (st *storage) storeRecord() engine.Pair {
	record := &pb.StoreRecord{Horizon: uint64(st.clock.Horizon), WholeSince: st.peers.Self.WholeSince}
	record.HistoryHorizon, record.Spared = st.clock.History.EncodeBeside(st.clock.Horizon)
	for _, p := range st.peers.All() {
		record.Peers = append(record.Peers, &pb.PeerProcess{Store: p.Store, Incarnation: p.Incarnation, Synced: p.Synced})
	}
	return pairOf(storeKey(), record)
}

func pairOf(key []byte, m proto.Message) engine.Pair {
	return engine.Pair{Key: key, Value: marshal(nil, m)}
}

func marshal(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, m)
	if err != nil {
		panic(err) // Only invalid strings can fail, and these messages have none.
	}
	return b
}

func (st *storage) write(p engine.Pair) { st.disk.Set(p.Key, p.Value) }

// save writes r as of its applied entry, in one group.
func (st *storage) save(r *replica) {
	if r.desc != nil {
		st.saveLocks(r)
		st.markCaughtUp(r)
	}
	st.write(st.record(r))
}

// markCaughtUp reports whether r's record now has to say that r has caught up in this process.
func (st *storage) markCaughtUp(r *replica) bool {
	return r.rejoin.MarkCaughtUp(st.peers.Self.Incarnation, r.log.At(r.applied))
}

func (st *storage) saveLocks(r *replica) {
	st.countLocks(r.table, -1)
	r.table.Save(st.disk)
	st.countLocks(r.table, 1)
}

// countLocks adds a table's locks to the store's totals, or with a sign of -1 takes them out.
func (st *storage) countLocks(t *txn.Table, sign int) {
	st.quota.Count(t, sign)
	st.unsavedLocks += sign * t.Unsaved()
}

// recountLocks corrects the totals for the replicas that have gone.
func (st *storage) recountLocks() {
	st.quota.Totals, st.unsavedLocks = lockquota.Totals{}, 0
	st.replicas.each(func(r *replica) { st.countLocks(r.table, 1) })
}

// saveAll saves every replica that needs the journal, and empties it.
func (st *storage) saveAll() {
	st.disk.Restart(func() {
		st.unsaved.keep(func(r *replica) bool {
			st.save(r)
			unapplied := r.log.After(r.applied)
			if len(unapplied) > 0 {
				st.disk.Add(r.rangeID, r.commit, unapplied)
			}
			return len(unapplied) > 0
		})
		st.write(st.storeRecord())
	})
	st.unsavedLocks, st.saveAt, st.savedIn = 0, st.clock.Now+saveInterval, st.disk.Last
}

// A late tick is forgotten latenessFade times as slowly as time passes. For waitsInSync, see [storage.syncTime].
const latenessFade, waitsInSync = 8, 3

// raiseHistory implements [Host.RaiseHorizon].
func (st *storage) raiseHistory(to horizons.Map) {
	if to = st.clock.History.Max(to); !to.Equal(st.clock.History) {
		st.clock.History, st.clock.Horizon = to, max(st.clock.Horizon, to.Top())
		st.write(st.storeRecord())
	}
}

// raiseHorizon takes the horizon of transactions from an entry.
func (st *storage) raiseHorizon(horizon timestamp.TS) {
	if horizon > st.clock.Horizon {
		st.clock.Horizon = horizon
		st.write(st.storeRecord())
	}
}

func numberIn(key []byte) (uint64, error) {
	if len(key) != 9 {
		return 0, wire.ErrMalformed
	}
	return binary.BigEndian.Uint64(key[1:]), nil
}

// scan visits the numbered keys of one kind.
func (st *storage) scan(prefix byte, visit func(n uint64, value []byte) error) error {
	it := st.disk.Iter(engine.Prefixed(prefix))
	for ok := it.First(); ok; ok = it.Next() {
		n, err := numberIn(it.Key())
		if err == nil {
			err = visit(n, it.Value())
		}
		if err != nil {
			return errors.Join(fmt.Errorf("key %q: %w", it.Key(), err), it.Close())
		}
	}
	return it.Close()
}

// recordOf returns what the engine has on a range, but for its image. That may be nothing.
func (st *storage) recordOf(rangeID uint64) *pb.ReplicaRecord {
	r := st.recorded[rangeID]
	return &pb.ReplicaRecord{Replica: r.replica, GoneBelow: r.goneBelow, Term: r.term, Vote: r.vote}
}

// replay puts entries from the journal back in their log. Raft applies them again.
func (st *storage) replay(record, rangeID, commit uint64, entries []*raftpb.Entry) error {
	r := st.replicas.byID[rangeID]
	if r == nil || record < r.logFrom {
		return nil
	}
	st.replicas.extend(r, entries)
	if r.commit = max(r.commit, min(commit, r.log.Last())); r.commit > r.log.Last() {
		return fmt.Errorf("it replaces committed entries of range %d", r.rangeID)
	}
	st.unsaved.add(r)
	return nil
}

func (st *storage) tombstone(rangeID, goneBelow uint64) engine.Pair {
	return st.newRecord(rangeID, &pb.ReplicaRecord{GoneBelow: goneBelow})
}

// finishSync ends the sync that is under way, and visits the messages that it has made safe to send.
func (st *storage) finishSync(release func(heldMessage)) {
	st.syncing, st.peers.Self.Synced, st.lastSyncTime = false, st.syncingTo, st.clock.Now-st.syncingSince
	for _, m := range st.heldInSync {
		release(m)
	}
	clear(st.heldInSync)
	st.heldInSync = st.heldInSync[:0]
}

// hold keeps a message back until all that has been written so far is synced.
func (st *storage) hold(m heldMessage) { st.held = append(st.held, m) }

// noteTick follows how late the ticks come.
func (st *storage) noteTick(elapsed time.Duration) {
	st.tickLateness = max(st.tickLateness-elapsed/latenessFade, min(elapsed, maxTick)-TickInterval, 0)
}

// saveIfDue also syncs the save before, if nothing else has. A recovery of ranges keeps only what a replica knows that it has applied.
func (st *storage) saveIfDue() {
	if st.clock.Now < st.saveAt {
		return
	}
	if st.savedIn > st.syncingTo {
		st.requestSync()
	}
	if len(st.unsaved.members) > 0 {
		st.saveAll()
	}
}

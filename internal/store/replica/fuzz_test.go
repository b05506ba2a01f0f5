package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store either says that its disk is damaged, or starts with logs that Raft can use.
func FuzzRecoveryFromAnyRecords(f *testing.F) {
	id := pb.ReplicaID(1, 1)
	image := &pb.RangeImage{Range: &pb.Range{Id: 1, Version: 1, ConfVersion: 1, Voters: []uint64{id, pb.ReplicaID(1, 2)}}, Index: 5, Term: 5}
	record := marshal(nil, &pb.ReplicaRecord{Replica: id, Term: 7, Image: image})
	store := marshal(nil, &pb.StoreRecord{Horizon: 9, Peers: []*pb.PeerProcess{{Store: 2, Synced: 3}}})
	entries := func(commit, after uint64) []byte {
		return logstore.AppendEntries(wire.AppendUints(nil, 1, commit, after), someEntries(after))
	}
	f.Add(store, record, entries(6, 5), []byte(nil))
	f.Add(store, record, append(entries(7, 5), entries(99, 3)...), []byte(nil))
	f.Add(store, record, entries(1<<63, 1<<64-2), []byte(nil))
	f.Add(store, marshal(nil, &pb.ReplicaRecord{Image: image}), []byte(nil), []byte(nil))
	f.Add(store, marshal(nil, &pb.ReplicaRecord{Replica: id, Image: &pb.RangeImage{Range: &pb.Range{Learners: []uint64{id}}, Index: 5}}), []byte(nil), []byte(nil))
	f.Add(store[1:], record[:9], entries(6, 5)[:7], []byte{1})
	f.Fuzz(func(t *testing.T, store, record, journal, lock []byte) {
		disk := engine.NewMemory()
		disk.Set(storeKey(), store)
		disk.Set(replicaKey(1), record)
		disk.Append(1, journal)
		if len(lock) > 0 {
			disk.Set(mvcc.AppendKey(nil, engine.LockPrefix, []byte("k")), lock)
		}
		disk.Commit()
		h, err := Open(Config{Env: &node{}, Store: 1, Incarnation: 1, Engine: disk, Limits: DefaultLimits()})
		if err != nil {
			return
		}
		h.replicas.each(func(r *replica) {
			if r.applied != r.log.Base || r.commit < r.applied || r.commit > r.log.Last() {
				t.Fatalf("applied %d and committed %d, in a log from %d to %d", r.applied, r.commit, r.log.Base, r.log.Last())
			}
		})
	})
}

func someEntries(after uint64) []*raftpb.Entry {
	return []*raftpb.Entry{
		{Index: new(after + 1), Term: new(uint64(6))},
		{Index: new(after + 2), Term: new(uint64(7)), Data: []byte{entryEffects, 1, 2}},
	}
}

package replica

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func someEntries(after uint64) []*raftpb.Entry {
	return []*raftpb.Entry{
		{Index: new(after + 1), Term: new(uint64(6))},
		{Index: new(after + 2), Term: new(uint64(7)), Data: []byte{entryEffects, 1, 2}},
	}
}

func encode(f *Frame) []byte {
	var o outbox
	for _, g := range f.grants {
		o.addGrant(g)
	}
	for i := range f.messages {
		o.add(&f.messages[i])
	}
	return o.seal(&f.header)
}

func FuzzAFrameIsRefusedOrEncodesBackToItself(f *testing.F) {
	whole := encode(&Frame{
		header: support.Header{From: support.Process{Store: 1, Incarnation: 2}, To: 3, Seq: 4, Urgent: true},
		grants: []grant{{1, 2, 3}},
		messages: []message{
			{kind: kindFrozen, rangeID: 1, to: 2},
			{raftType: raftpb.MsgApp, index: 9, context: []byte("x"), entries: someEntries(9)},
		},
	})
	for n := range whole {
		if _, err := DecodeFrame(whole[:n]); err == nil {
			f.Errorf("the first %d of %d bytes passed for a frame", n, len(whole))
		}
	}
	f.Add(whole)
	f.Add(append(whole, 0))
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := DecodeFrame(b)
		if err != nil {
			return
		}
		if again, err := DecodeFrame(encode(&frame)); err != nil || !reflect.DeepEqual(again, frame) {
			t.Fatalf("%+v came back as %+v, %v", frame, again, err)
		}
	})
}

// A store either says that its disk is damaged, or starts with logs that Raft can use.
func FuzzRecoveryFromAnyRecords(f *testing.F) {
	id := pb.ReplicaID(1, 1)
	image := &pb.RangeImage{Range: &pb.Range{Id: 1, Version: 1, ConfVersion: 1, Voters: []uint64{id, pb.ReplicaID(1, 2)}}, Index: 5, Term: 5}
	record := marshal(nil, &pb.ReplicaRecord{Replica: id, Term: 7, Image: image})
	store := marshal(nil, &pb.StoreRecord{Horizon: 9, Peers: []*pb.PeerProcess{{Store: 2, Synced: 3}}})
	entries := func(commit, after uint64) []byte {
		return appendEntries(wire.AppendUints(nil, 1, commit, after), someEntries(after))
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
		h, err := Open(Config{Store: 1, Incarnation: 1, Engine: disk, Limits: DefaultLimits()})
		if err != nil {
			return
		}
		h.each(func(r *replica) {
			if r.applied != r.log.base || r.commit < r.applied || r.commit > r.log.last() {
				t.Fatalf("applied %d and committed %d, in a log from %d to %d", r.applied, r.commit, r.log.base, r.log.last())
			}
		})
	})
}

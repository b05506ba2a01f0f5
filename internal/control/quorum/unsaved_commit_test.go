package quorum

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// addToLog saves a state and entries in a stopped node's log. add is given the last state, and the index of the last snapshot.
func (n *testNode) addToLog(add func(state *raftpb.HardState, snapshot uint64) []*raftpb.Entry) {
	dir := datadir.ToWALDir(n.etcdDir())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	check(n.t, err)
	last := snapshots[len(snapshots)-1]
	w, err := wal.Open(zap.NewNop(), dir, last)
	check(n.t, err)
	_, state, _, err := w.ReadAll()
	check(n.t, err)
	check(n.t, w.Save(state, add(state, last.GetIndex())))
	check(n.t, w.Close())
}

// forgetLastCommit leaves a stopped node as a crash can: it has applied an entry, and has not saved that it was committed.
func (n *testNode) forgetLastCommit() {
	n.addToLog(func(state *raftpb.HardState, snapshot uint64) []*raftpb.Entry {
		state.Commit = new(max(state.GetCommit()-1, snapshot))
		return nil
	})
}

// logUncommitted puts an entry at the end of a stopped node's log.
func (n *testNode) logUncommitted(at logEnd, data []byte) {
	n.addToLog(func(state *raftpb.HardState, _ uint64) []*raftpb.Entry {
		state.Term = new(max(state.GetTerm(), at.Term))
		return []*raftpb.Entry{{Term: &at.Term, Index: &at.Index, Data: data}}
	})
}

func (n *testNode) readLog() logState {
	log, err := readLog(n.etcdDir())
	check(n.t, err)
	return log
}

// crashAll stops nodes without a change of leader.
func crashAll(nodes ...*testNode) {
	for _, n := range nodes {
		n.silent.Store(true)
	}
	time.Sleep(freshFor + helloInterval)
	stopAll(nodes...)
	for _, n := range nodes {
		n.silent.Store(false)
	}
}

// The leader can commit nothing until the lagging node has taken its copy, and the third cannot rejoin until it has.
func TestALeaderThatHadNotSavedItsLastCommitCanSendACopy(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	latest, emptied, lagging := nodes[0], nodes[1], nodes[2]
	lagging.stop()
	latest.writeMany()
	latest.writeHold()
	stopAll(emptied, latest)
	latest.forgetLastCommit()
	check(t, os.RemoveAll(emptied.cfg.Dir))
	check(t, os.Mkdir(emptied.cfg.Dir, 0o700))
	startAll(nodes...)
	for _, n := range nodes {
		n.checkHold()
	}
}

// One leader logged an entry and crashed, and so did the next. Damage then makes the first one's database name its entry.
// The third node has the worst log, so it waits until these two have committed something.
func TestDamageCannotCommitAnEntryThatAnotherLeaderReplaces(t *testing.T) {
	t.Parallel()
	value, err := proto.Marshal(wrapperspb.String(hold))
	check(t, err)
	write, err := proto.Marshal(&etcdserverpb.InternalRaftRequest{Header: &etcdserverpb.RequestHeader{ID: 1}, Txn: swap([]byte("holds"), 0, value)})
	check(t, err)
	for name, replacement := range map[string][]byte{"by an empty one": nil, "by a write": write} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startThree(t)
			spoilt, sound, lagging := nodes[0], nodes[1], nodes[2]
			lagging.stop()
			check(t, NewRecord[*wrapperspb.BoolValue](spoilt.Quorum, "later").Update(bounded(t), func(v *wrapperspb.BoolValue) error {
				v.Value = true
				return nil
			}))
			check(t, sound.Sync(bounded(t)))
			crashAll(spoilt, sound)
			one, other := spoilt.readLog(), sound.readLog()
			shared := slices.MinFunc([]logEnd{one.end, other.end}, logEnd.compare)
			replaced := logEnd{shared.Term, shared.Index + 1}
			spoilt.logUncommitted(replaced, nil)
			sound.logUncommitted(logEnd{max(one.term, other.term) + 1, replaced.Index}, replacement)
			spoilt.edit(schema.Meta, func(b *bbolt.Bucket) error {
				return b.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, replaced.Index))
			})
			startAll(nodes...)
			if replacement == nil {
				sound.writeHold()
			}
			for _, n := range nodes {
				n.checkHold()
			}
			if kept := sound.retired("*"); len(kept) > 0 {
				t.Errorf("the sound node gave up its data: %v", kept)
			}
		})
	}
}

// The node's log reaches as far as its database claims to, but only with entries that the leader replaces.
func TestANodeThatSkipsWritesWhichReplaceItsEntriesNoticesWithoutAMajority(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	n, asked, silent := nodes[0], nodes[1], nodes[2]
	n.stop()
	end := n.readLog().end
	asked.takeLead()
	silent.takeLead()
	silent.writeHold()
	for applied := silent.member.Load().Server.AppliedIndex(); end.Index < applied; {
		end.Index++
		n.logUncommitted(end, nil)
	}
	n.edit(schema.Meta, func(b *bbolt.Bucket) error {
		return b.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, end.Index))
	})
	n.rejoinWithoutHearing(silent)
	n.checkHold()
}

// The node that runs needs a copy before anything can be committed, and the sound one may not start before that.
func TestALeaderWhoseDatabaseNamesAnEntryThatItLacksStandsAside(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	spoilt, sound, lagging := nodes[0], nodes[1], nodes[2]
	spoilt.takeLead()
	for _, n := range nodes[:2] {
		n.member.Load().Server.CutPeer(lagging.member.Load().Server.MemberID())
	}
	spoilt.writeHold()
	spoilt.writeMany()
	crashAll(spoilt, sound)
	spoilt.logUncommitted(logEnd{max(spoilt.readLog().term, sound.readLog().term) + 1, spoilt.readLog().end.Index + 1}, nil) // It has the best log.
	spoilt.edit(schema.Meta, func(b *bbolt.Bucket) error {
		return b.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, 1<<20))
	})
	startAll(spoilt, sound)
	for _, n := range nodes {
		n.checkHold()
	}
}

func TestWhichLogsMayReplaceAnEntry(t *testing.T) {
	entry, end := logEnd{Term: 2, Index: 3}, logEnd{Term: 3, Index: 4}
	for terms, want := range map[string]bool{"": false, "11111": false, "12": false, "1222": false, "12234": false, "123": false, "124": true, "4": true, "11113": true} {
		var log logState
		for i, term := range terms {
			log.add(&raftpb.Entry{Term: new(uint64(term - '0')), Index: new(uint64(i + 1))})
		}
		if got := mayReplace(log.termEnds(), end, entry); got != want {
			t.Errorf("a log with entries of the terms %q gives %t", terms, got)
		}
	}
}

// A follower can apply entries before it has logged them. The other two had them, so the one that keeps its disk must be elected first.
func TestADatabaseThatIsAheadOfItsLogKeepsNoOtherNodeOut(t *testing.T) {
	t.Parallel()
	for name, setBack := range map[string]bool{"a disk is lost": false, "a disk is set back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startThree(t)
			ahead, sound, lost := nodes[0], nodes[1], nodes[2]
			oldEtcd, oldLog := t.TempDir(), t.TempDir()
			lost.stop()
			check(t, os.CopyFS(oldEtcd, os.DirFS(lost.etcdDir())))
			startAll(lost)
			sound.writeMany()
			check(t, ahead.Sync(bounded(t)))
			ahead.stop()
			check(t, os.CopyFS(oldLog, os.DirFS(datadir.ToWALDir(ahead.etcdDir()))))
			sound.writeHold()
			startAll(ahead)
			ahead.stop()
			check(t, sound.Sync(bounded(t)))
			stopAll(sound, lost)
			putBack := func(dir, old string) { check(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old)))) }
			putBack(datadir.ToWALDir(ahead.etcdDir()), oldLog)
			if setBack {
				putBack(lost.etcdDir(), oldEtcd)
			} else {
				putBack(lost.cfg.Dir, t.TempDir())
			}
			startAll(nodes...)
			for _, n := range nodes {
				n.checkHold()
			}
			if kept := append(ahead.retired("*"), sound.retired("*")...); len(kept) > 0 {
				t.Errorf("a sound node gave up its data: %v", kept)
			}
		})
	}
}

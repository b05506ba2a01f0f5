package quorum

import (
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// forgetLastCommit leaves a stopped node as a crash can: it has applied an entry, and has not saved that it was committed.
func (n *testNode) forgetLastCommit() {
	dir := datadir.ToWALDir(n.etcdDir())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	check(n.t, err)
	last := snapshots[len(snapshots)-1]
	w, err := wal.Open(zap.NewNop(), dir, last)
	check(n.t, err)
	_, state, _, err := w.ReadAll()
	check(n.t, err)
	commit := max(state.GetCommit()-1, last.GetIndex())
	check(n.t, w.Save(&raftpb.HardState{Term: state.Term, Vote: state.Vote, Commit: &commit}, nil))
	check(n.t, w.Close())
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

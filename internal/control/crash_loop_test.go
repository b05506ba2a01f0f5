package control_test

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// appendEntry adds an entry to a stopped node's log, which makes that log the best of the three.
func appendEntry(t *testing.T, n *cluster.Node, entry *raftpb.Entry) {
	dir := filepath.Join(n.Dir, "etcd", "member", "wal")
	snapshots := must(wal.ValidSnapshotEntries(zap.NewNop(), dir))(t)
	log := must(wal.Open(zap.NewNop(), dir, snapshots[len(snapshots)-1]))(t)
	_, state, entries, err := log.ReadAll()
	check(t, err)
	index := snapshots[len(snapshots)-1].GetIndex() + uint64(len(entries)) + 1
	entry.Term, entry.Index, state.Commit = state.Term, &index, &index
	check(t, errors.Join(log.Save(state, []*raftpb.Entry{entry}), log.Close()))
}

// The other two would otherwise wait for ever for the node with the best log.
func TestAControlNodeWhoseEtcdCrashesAtEveryStartRejoins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	n := c.Controls[0]
	for _, i := range []int{2, 1, 0} {
		c.Controls[i].Stop()
	}
	appendEntry(t, n, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: []byte("\xff")}) // No check finds it, and etcd cannot apply it.
	check(t, c.Start())
	if crashes := supervise(t, n); crashes != 2 || len(retiredBy(t, n)) != 1 {
		t.Errorf("it crashed %d times, and keeps %v", crashes, retiredBy(t, n))
	}
}

// The sound node leads first. To vouch for the forgotten one, it passes the lead to the damaged one.
func TestAControlNodeThatHasLostAPeersNameRejoins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	n, sound, forgotten := c.Controls[0], c.Controls[1], c.Controls[2]
	link := must(uplink.New(uplink.Config{Addresses: c.ControlAddrs(), Dial: controltest.Dial}))(t)
	var background sync.WaitGroup
	background.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(background.Wait)
	forgotten.Stop()
	for range 300 { // Enough for a snapshot, so that the log no longer has the name either.
		must(link.Ack(bounded(t), "billing", must(link.Timestamp(bounded(t)))(t), nil))(t)
	}
	n.Stop()
	sound.Stop()
	appendEntry(t, sound, &raftpb.Entry{})
	db := must(bbolt.Open(filepath.Join(n.Dir, "etcd", "member", "snap", "db"), 0o600, nil))(t)
	check(t, errors.Join(db.Update(func(tx *bbolt.Tx) error {
		members := tx.Bucket([]byte("members")).Cursor()
		for id, member := members.First(); id != nil; id, member = members.Next() {
			if bytes.Contains(member, []byte(forgotten.PeerListen)) {
				return members.Delete()
			}
		}
		return errors.New("no such member")
	}), db.Close()))
	check(t, c.Start())
	if supervise(t, n); len(retiredBy(t, n)) != 1 {
		t.Errorf("it keeps %v", retiredBy(t, n))
	}
	check(t, forgotten.WaitHealthy(bounded(t)))
}

// supervise restarts a node until it serves, and returns how often it crashed. That is twice at most.
func supervise(t *testing.T, n *cluster.Node) (crashes int) {
	for ctx := bounded(t); ; {
		brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		err := n.WaitHealthy(brief)
		cancel()
		if err == nil {
			return crashes
		}
		if !n.Running() {
			crashes++
			check(t, n.Start())
		}
		if crashes > 2 || ctx.Err() != nil {
			t.Fatalf("after %d crashes: %.300v", crashes, err)
		}
	}
}

func retiredBy(t *testing.T, n *cluster.Node) []string {
	return must(filepath.Glob(filepath.Join(n.Dir, "retired", "*", "etcd")))(t)
}

func TestAControlNodeThatIsKilledAsItStartsKeepsItsData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	n := c.Controls[0]
	for i := range 10 {
		n.Kill()
		check(t, n.Start())
		time.Sleep(time.Duration(i) * 30 * time.Millisecond)
	}
	check(t, n.WaitHealthy(bounded(t)))
	if kept := retiredBy(t, n); len(kept) > 0 {
		t.Errorf("it gave up an intact disk: %v", kept)
	}
}

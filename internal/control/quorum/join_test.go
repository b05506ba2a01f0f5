package quorum

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A node that has saved a term, but no entry of it, may have led that term by the vote of
// one that has since forgotten. Its entries may still be on their way to the others.
func TestATermThatOnlyTheWorstLogHasSeenGetsNoSecondLeader(t *testing.T) {
	t.Parallel()
	const seen = 1000
	nodes := startThree(t)
	nodes[0].stop()
	check(t, NewRecord[*wrapperspb.BoolValue](nodes[1].Quorum, "later").Update(bounded(t), func(v *wrapperspb.BoolValue) error {
		v.Value = true
		return nil
	}))
	stopAll(nodes...)
	check(t, raiseTerm(zap.NewNop(), nodes[0].etcdDir(), seen))
	var before uint64
	for _, n := range nodes {
		log, err := readLog(n.etcdDir())
		check(t, err)
		before = max(before, log.end.Index)
	}
	startAll(nodes...)
	stopAll(nodes...)

	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(nodes[1].etcdDir()), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
	check(t, err)
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	check(t, err)
	if first := entries[before]; first.GetTerm() <= seen {
		t.Errorf("the first leader after the restart had term %d, though a node had seen %d", first.GetTerm(), seen)
	}
}

// A child that has forked and not yet begun its program holds the locks of files that its parent has closed since.
func TestALogThatIsLockedForAMomentIsNotTakenForDamaged(t *testing.T) {
	t.Parallel()
	n := newNode(t, "", nil)
	startAll(n)
	n.writeHold()
	n.stop()
	held, err := fileutil.LockFile(n.logFile(), os.O_RDWR, 0)
	check(t, err)
	n.start()
	time.Sleep(lockWait / 4)
	check(t, held.Close())
	n.checkHold()
}

func TestANodeOfAnotherClusterGetsNoLeave(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	asker, asked := nodes[0], nodes[1]
	asker.stop()
	for _, path := range []string{readmitPath, passOnPath, termPath, digestPath} {
		if err := asker.call(bounded(t), asked.self, path, []uint64{7, 8, 9}, &leave{}); err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
			t.Errorf("%s, for another cluster, ended with %v", path, err)
		}
	}
}

// An operator restarts the next node once status shows the last one as up.
func TestANodeThatWaitsDoesNotCountAsServing(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	running, restarted := nodes[0], nodes[1]
	stopAll(nodes[1:]...)
	restarted.start()
	for ctx := bounded(t); !strings.Contains(running.Waiting(), restarted.self+" has restarted"); {
		if !sleep.For(ctx, retryPause) {
			t.Fatalf("the node that runs says that %s", running.Waiting())
		}
	}
	if running.callsUp(restarted) || restarted.callsUp(restarted) || running.AllServe() {
		t.Error("a node that waits for its peers is said to serve")
	}
}

// The log is long, so the new member hears of its leader well before it learns that it is a member.
func TestANewMemberThatHasNotCaughtUpNamesNoLeader(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	wiped, others := nodes[0], nodes[1:]
	wiped.stop()
	check(t, others[0].Sync(bounded(t)))
	for range 20 {
		check(t, others[0].retry(bounded(t), func(ctx context.Context, m *member) error {
			key := []byte("large")
			_, err := m.Server.Put(ctx, &etcdserverpb.PutRequest{Key: key, Value: seal(key, make([]byte, 1<<20))})
			return err
		}))
	}
	wiped.cfg.Dir = t.TempDir()
	wiped.start()
	for ctx := bounded(t); wiped.member.Load() == nil || wiped.member.Load().Server.Lead() == 0; {
		if !sleep.For(ctx, time.Millisecond) {
			t.Fatal("the wiped node never heard of a leader")
		}
	}
	var crashes sync.WaitGroup
	for _, n := range others {
		crashes.Go(func() { n.member.Load().Server.HardStop(); n.stop() })
	}
	crashes.Wait()
	startAll(others...)
	check(t, wiped.Sync(bounded(t)))
}

package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	storetxn "github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A site is a cluster of real processes, with the stock client.
type site struct {
	*cluster.Cluster
	t       *testing.T
	ctx     context.Context
	admin   *client.Admin
	db      *txnkv.Client
	written map[string][]byte
}

func start(t *testing.T, stores int) *site {
	s := &site{Cluster: clustertest.Start(t, cluster.Config{Stores: stores}), t: t, written: map[string][]byte{}}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	var err error
	s.admin, err = client.NewAdmin(client.AdminConfig{Control: s.ControlAddrs()})
	s.check(err)
	t.Cleanup(s.admin.Close)
	s.db, err = kv.Open(ctx, kv.Config{Control: s.ControlAddrs()})
	s.check(err)
	t.Cleanup(func() { s.db.Close() })
	s.ctx = ctx
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// put writes random bytes, and remembers them if the commit is acknowledged.
func (s *site) put(key string, size int) error { return s.putAll(map[string]int{key: size}) }

// putAll is put for several keys, in one transaction.
func (s *site) putAll(sizes map[string]int) error {
	txn, err := s.db.Begin()
	s.check(err)
	values := map[string][]byte{}
	for key, size := range sizes {
		values[key] = make([]byte, size)
		_, _ = rand.Read(values[key]) // It never fails.
		s.check(txn.Set([]byte(key), values[key]))
	}
	if err = txn.Commit(s.ctx); err == nil {
		maps.Copy(s.written, values)
	} else if storetxn.Restarted(err) {
		return s.putAll(sizes)
	}
	return err
}

func (s *site) readBack() {
	s.t.Helper()
	txn, err := s.db.Begin()
	s.check(err)
	for key, want := range s.written {
		got, err := txn.Get(s.ctx, []byte(key))
		if s.check(err); !bytes.Equal(got.Value, want) {
			s.t.Fatalf("%s has %d bytes that are not what was committed", key, len(got.Value))
		}
	}
}

func (s *site) rangeOf(key string) client.RangeStatus {
	ranges, err := s.admin.Ranges(s.ctx, []byte(key), []byte(key+"\x00"))
	s.check(err)
	return ranges[0]
}

func (s *site) lead(key string, store uint64) {
	s.t.Helper()
	_, err := s.admin.Transfer(s.ctx, []byte(key), store)
	s.check(err)
}

func (s *site) stores() map[uint64]*cluster.Node {
	status, err := s.admin.WaitReady(s.ctx, len(s.Stores), 0)
	s.check(err)
	nodes := map[uint64]*cluster.Node{}
	for _, store := range status.Stores {
		nodes[store.ID] = s.NodeAt(store.Address)
	}
	return nodes
}

func TestAStoreRefusesADirectoryInUseOrOfAnotherClusterAndLeavesItAlone(t *testing.T) {
	s, other := start(t, 3), start(t, 3)
	s.check(s.put("k", 100))
	id := s.rangeOf("k").Leader
	n := s.stores()[id]
	refused := func(control []string, want string) {
		t.Helper()
		address, release, err := cluster.ReserveAddress()
		s.check(err)
		defer release()
		cmd := exec.CommandContext(s.ctx, clustertest.Binary(t), "store", "--data", n.Dir, "--listen", address, "--control", strings.Join(control, ","))
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), want) {
			t.Fatalf("want %q, got %s after:\n%s", want, cmd.ProcessState, out)
		}
	}
	refused(s.ControlAddrs(), "is in use by another process")
	n.Stop()
	refused(other.ControlAddrs(), "another cluster")
	s.check(n.Start())
	s.check(n.WaitHealthy(s.ctx))
	s.lead("k", id) // Which shows that it is the same store.
	s.readBack()
}

func TestARangeTooLargeToStageInMemoryMovesAndSurvivesACrash(t *testing.T) {
	s := start(t, 4)
	for i := range 12 {
		s.check(s.put(fmt.Sprint("k", i), 1<<20))
	}
	voters := s.rangeOf("k").Voters
	for id, n := range s.stores() {
		if slices.Contains(voters, id) {
			continue
		}
		_, err := s.admin.Move(s.ctx, []byte("k"), voters[0], id)
		s.check(err)
		n.Kill()
		s.check(n.Start())
		s.check(n.WaitHealthy(s.ctx))
		s.lead("k", id)
		s.readBack()
		return
	}
	t.Fatalf("no store is free of the range, whose voters are %v", voters)
}

// The secondary's store remembers who led the primary's range before the merge,
// and nothing but its own question will ever tell it otherwise.
func TestAnOrphanWhosePrimarysRangeWasMergedAwayIsPassedWithNoOtherTraffic(t *testing.T) {
	s := start(t, 3)
	s.check(s.admin.Split(s.ctx, []byte("m"), []byte("t")))
	abandon := func(primary, secondary string) {
		txn, err := s.db.Begin()
		s.check(err)
		s.check(txn.Set([]byte(primary), []byte("x")))
		s.check(txn.Set([]byte(secondary), []byte("x")))
		committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
		s.check(err)
		committer.SetPrimaryKey([]byte(primary))
		s.check(committer.PrewriteAllMutations(s.ctx))
		later, err := s.db.GetTimestamp(s.ctx)
		s.check(err)
		// An audit waits until its keys are resolved.
		sum, err := s.admin.Audit(s.ctx, timestamp.TS(txn.StartTS()), timestamp.TS(later), client.Keys{})
		if s.check(err); sum.Count != 0 {
			t.Fatalf("an orphan made %d changes", sum.Count)
		}
	}
	voters := s.rangeOf("n").Voters
	s.lead("n", voters[0])
	s.lead("z", voters[1])
	abandon("n1", "z1")
	_, err := s.admin.Merge(s.ctx, []byte("a"))
	s.check(err)
	if merged := s.rangeOf("n"); len(merged.Start) > 0 {
		t.Fatalf("the primary's range is still %+v", merged)
	}
	s.lead("n", voters[2])
	abandon("n2", "z2")
}

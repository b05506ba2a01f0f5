//go:build integration

package integration

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestWithoutCertificatesNoOtherWriterCanCommitOurWritersPrimaries(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	stock, err := txnkv.NewClient(l.ControlAddrs())
	must(t, err)
	defer stock.Close()
	// interfere finds a primary's lock, and tries to commit it.
	interfere := func(primary string) {
		other := plainTxn{&lab{Cluster: l.Cluster, db: stock, feed: l.feed}, t, 0, primary}
		listed := other.send(primary, tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{StartKey: []byte(primary), MaxVersion: uint64(l.now(t))})
		other.start = listed.(*kvrpcpb.ScanLockResponse).Locks[0].LockVersion
		if refusal := other.commit(); !strings.Contains(refusal.GetAbort(), "belongs to another writer") {
			t.Errorf("another writer's commit of %s got %v", primary, refusal)
		}
	}

	ours := plainTxn{l, t, uint64(l.now(t)), "go/1"}
	ours.lock("go/1")
	interfere("go/1")
	ours.lock("go/2")
	if refusal := ours.commit(); refusal != nil || len(l.scan(t, "go/", l.now(t))) != 2 {
		t.Errorf("client/kv's own commit got %v", refusal)
	}

	python := drive(t, l.pythonCalls("ours", outside.Root("python")))
	_, err = python(storeCall{"lock", 0, "python/1=new,python/2=new", ""})
	must(t, err)
	interfere("python/1")
	if told, err := python(storeCall{"finish", 0, "", ""}); err != nil || len(l.scan(t, "python/", l.now(t))) != 2 {
		t.Errorf("Python's own commit got %q, %v", told, err)
	}
}

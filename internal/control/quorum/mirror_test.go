package quorum

import (
	"context"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Every timestamp reads some record, so it would wait for each sync of the database.
func TestRecordsAreReadWhileTheDatabaseIsSynced(t *testing.T) {
	t.Parallel()
	n := startThree(t)[0]
	record := n.record()
	n.writeHold()

	syncing := n.member.Load().Server.Backend().ReadTx().(interface {
		Lock()
		Unlock()
	})
	syncing.Lock() // As etcd does for the whole of a sync.
	defer syncing.Unlock()
	read := make(chan bool, 1)
	go func() { read <- record.Local().Value == hold && n.Revision() > 0 && n.ClusterID() != 0 }()
	select {
	case right := <-read:
		if !right {
			t.Error("the node does not show its own write")
		}
	case <-bounded(t).Done():
		t.Error("the read waits for the disk")
	}
}

func TestANodeShowsAPeersWriteUnaskedAndAtOnceAfterASync(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	written, read := nodes[0].record(), nodes[1].record()
	write := func(ctx context.Context, value string) {
		check(t, written.Update(ctx, func(v *wrapperspb.StringValue) error { v.Value = value; return nil }))
	}
	ctx := bounded(t)
	for _, value := range []string{"a", "b", "c", "d", "e"} {
		read.Local()
		write(ctx, value)
		if check(t, nodes[1].Sync(ctx)); read.Local().Value != value {
			t.Fatalf("after a sync the node has %q, and not %q", read.Local().Value, value)
		}
	}
	for write(ctx, "last"); read.Local().Value != "last"; {
		if !sleep.For(ctx, retryPause) {
			t.Fatal("the node never shows the write")
		}
	}
}

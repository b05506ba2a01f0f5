//go:build integration

package integration

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// readsOnAfter requires that a client which has read a key soon reads it again, once harm has come to its leader's store.
func readsOnAfter(t *testing.T, program func(*lab) *exec.Cmd, harm func(l *lab, leader *cluster.Node, id uint64)) {
	const soon = 8 * time.Second
	l := startLabOf(t, cluster.Config{Captures: 1})
	must(t, l.commit(t.Context(), map[string]string{"a": "1"}))
	cmd := program(l)
	do, get := drive(t, cmd), storeCall{"get", l.now(t), "a", ""}
	_, err := do(get)
	must(t, err)
	place, err := l.db.GetPDClient().GetRegion(t.Context(), []byte("a"))
	must(t, err)
	store, err := l.db.GetPDClient().GetStore(t.Context(), place.Leader.GetStoreId())
	must(t, err)
	harm(l, l.NodeAt(store.GetAddress()), store.GetId())
	eventually(t, "another client writes to the range", func() error { return l.commit(t.Context(), map[string]string{"b": "2"}) })

	deadline := time.Now().Add(soon)
	defer time.AfterFunc(soon, func() { _ = cmd.Process.Kill() }).Stop()
	for got := ""; got != "a=1"; time.Sleep(100 * time.Millisecond) {
		got, err = do(get)
		if got != "a=1" && (t.Failed() || time.Until(deadline) < time.Second) {
			t.Fatalf("another client uses the range, and after %s this one gets %q, %v", soon, got, err)
		}
	}
}

func moveToAnotherAddress(t *testing.T) func(*lab, *cluster.Node, uint64) {
	return func(l *lab, n *cluster.Node, id uint64) {
		address, release, err := cluster.ReserveAddress()
		must(t, err)
		t.Cleanup(release)
		n.Stop()
		n.Listen = address
		must(t, n.Start(), l.WaitReady(t.Context()))
		eventually(t, "the store leads again", func() error {
			p := l.rangefeed(t, "range", "transfer", "a", "--to", fmt.Sprint(id), "--control", l.ControlAddrs()[0])
			if <-p.exited; !p.cmd.ProcessState.Success() {
				return errors.New(p.output())
			}
			return nil
		})
	}
}

func TestStockJavaFindsAStoreAtANewAddress(t *testing.T) {
	t.Parallel()
	readsOnAfter(t, func(l *lab) *exec.Cmd { return l.javaCalls("stock", "tikv") }, moveToAnotherAddress(t))
}

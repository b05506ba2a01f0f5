package store

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
)

// Values that two full stores are sent take their reserves, and then the range has no quorum that can even start.
func TestALeaderRefusesValuesWhileBothOfItsFollowersAreFull(t *testing.T) {
	t.Parallel()
	const ample, halfOfTheReserve = 50 << 30, 512 << 20
	control := controltest.Start(t, controltest.Options{})
	stores := []*gaugedStore{addGaugedStore(t, control, ample), addGaugedStore(t, control, ample), addGaugedStore(t, control, ample)}
	_, err := control.Admin().WaitReady(t.Context(), len(stores), 0)
	must(t, err)
	db, err := kv.Open(t.Context(), kv.Config{Control: control.Addresses()})
	must(t, err)
	defer db.Close()
	put := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		txn, err := db.Begin()
		must(t, err)
		// A read finds the leader. A full store that once led would refuse the value itself.
		_, err = txn.BatchGet(ctx, [][]byte{[]byte("k")})
		must(t, err)
		must(t, txn.Set([]byte("k"), []byte("v")))
		return txn.Commit(ctx)
	}
	must(t, put())

	for _, s := range stores[:2] {
		s.disk.free.Store(halfOfTheReserve)
	}
	controltest.Eventually(t, func() error {
		status := control.Nodes[0].Status()
		for _, s := range status.Stores {
			if s.Full == (s.Address == stores[2].address) || s.Full == (s.Leaders > 0) {
				return fmt.Errorf("the store that has room does not lead beside two full ones yet: %+v", status.Stores)
			}
		}
		return nil
	})
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if err = put(); err != nil && strings.Contains(err.Error(), "full") {
			return
		}
	}
	t.Fatalf("two of the range's three stores have been full for five seconds, and a new value is answered with: %v", err)
}

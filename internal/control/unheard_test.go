package control_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func tryAgain(t *testing.T, call string, err error) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.AdminError](err); !ok || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("%s: got %v, want a 503", call, err)
	}
}

func TestAControlNodeThatHasHeardNoStoreSaysToTryAgain(t *testing.T) {
	f := start(t, 1, 4, control.Config{})
	ctx := bounded(t)
	before := f.Nodes[0].Status().Now
	f.restartControl(func() {
		for _, s := range f.stores {
			s.Kill()
		}
	})
	var wg sync.WaitGroup
	defer wg.Wait()
	if status := f.Nodes[0].Status(); status.Ready || status.Leaderless == 0 {
		t.Errorf("the status is %+v", status)
	}
	for name, call := range map[string]func() error{
		"range list":     func() error { return second(f.admin.Ranges(ctx, nil, nil)) },
		"abort":          func() error { return f.admin.AbortTransaction(ctx, before, nil) },
		"abort with key": func() error { return f.admin.AbortTransaction(ctx, before, []byte("k")) },
		"gc":             func() error { return second(f.admin.ForceGC(ctx, before)) },
		"store drain":    func() error { return f.admin.DrainStore(ctx, 1) },
		"store remove":   func() error { return f.admin.RemoveStore(ctx, 1) },
	} {
		wg.Go(func() { tryAgain(t, name, call()) })
	}
}

func TestAListOfRangesHasNoGaps(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	ctx, admin := bounded(t), c.Admin()
	if ranges := must(admin.Ranges(ctx, nil, nil))(t); len(ranges) > 0 {
		t.Fatalf("a cluster without stores has the ranges %v", ranges)
	}
	stores := c.Stores().Add(3, 3)
	must(admin.WaitReady(ctx, 3, 0))(t)
	// Of a range's three parts, the one in the middle is never reported.
	voters := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
	for id, part := range map[uint64]span.Span{8: {End: []byte("h")}, 9: {Start: []byte("p")}} {
		stores[0].Link.Reporter().SetRange(&pb.RangeState{Range: &pb.Range{Id: id, Start: part.Start, End: part.End, Version: 9, Voters: voters}, Term: 9})
	}
	controltest.Eventually(t, func() error {
		if c.Nodes[0].Status().Ranges != 2 {
			return errors.New("control has not heard of the parts")
		}
		return nil
	})
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, keys := range [][2]string{{"", ""}, {"a", "i"}, {"i", "j"}, {"o", ""}} {
		wg.Go(func() {
			tryAgain(t, keys[0]+" to "+keys[1], second(admin.Ranges(ctx, []byte(keys[0]), []byte(keys[1]))))
		})
	}
	for _, keys := range [][2]string{{"", "h"}, {"p", ""}} {
		if ranges := must(admin.Ranges(ctx, []byte(keys[0]), []byte(keys[1])))(t); len(ranges) != 1 {
			t.Errorf("the keys %q are in the ranges %v", keys, ranges)
		}
	}
}

func TestAControlNodeThatIsCutOffFromAStoreSendsAnAuditElsewhere(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	controltest.NewStores(t, c.Addresses()[1:]).Add(3, 3)
	_, err := c.Nodes[0].Admin().Audit(bounded(t), 0, c.Nodes[1].Status().Now, client.Keys{})
	if tryAgain(t, "audit", err); err != nil && !strings.Contains(err.Error(), "cut off from store") {
		t.Errorf("the audit's error does not name the cause: %v", err)
	}
}

// An oracle that resigns for another reason tries its peers in the order of their addresses.
func TestTheOracleGoesToTheOnlyNodeThatTheStoresReach(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	last := slices.MaxFunc(c.Nodes, func(a, b *controltest.Node) int { return strings.Compare(a.Config.PeerListen, b.Config.PeerListen) })
	if last.Status().Oracle == last.Address {
		if err := last.Stop(); err != nil {
			t.Fatal(err)
		}
		last.Start()
		last.Status()
	}
	controltest.NewStores(t, []string{last.Address}).Add(3, 3)
	controltest.Eventually(t, func() error {
		if oracle := last.Status().Oracle; oracle != last.Address {
			return fmt.Errorf("the oracle is %s, which hears no store", oracle)
		}
		return nil
	})
}

func TestAnAuditGoesOnWaitingBesideAnEmptyStoreThatNobodyCanDial(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	c.Stores().AddTo("r0").ShutPort() // One store gets no range, so the audit has to wait.
	until := c.Nodes[0].Status().Now
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := c.Nodes[0].Admin().Audit(ctx, 0, until, client.Keys{}); err != nil && strings.Contains(err.Error(), "cut off") {
		t.Errorf("no other node would do better, and the audit gave %v", err)
	}
}

// Each control node misses one store, so the oracle stays. The store that it misses has no peer to speak for it.
func TestAStoreThatOnlyOtherControlNodesHearIsNotLost(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	for i := range c.Nodes {
		controltest.NewStores(t, slices.Delete(c.Addresses(), i, i+1)).AddTo(fmt.Sprint("r", i))
	}
	controltest.Eventually(t, func() error {
		status := c.Nodes[slices.Index(c.Addresses(), c.Nodes[0].Status().Oracle)].Status()
		if len(status.CutOff()) != 1 || status.Racks != 3 {
			return fmt.Errorf("the oracle counts %d racks, and has the stores %+v", status.Racks, status.Stores)
		}
		return nil
	})
}

// The first node is like one that has replaced another at a new address, before the stores have been restarted.
func TestANodeThatNoStoreKnowsLeavesStatusAndPermitsToTheOthers(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	controltest.NewStores(t, c.Addresses()[1:]).Add(3, 3)
	must(c.Nodes[1].Admin().WaitReady(bounded(t), 3, 0))(t)
	controltest.Eventually(t, func() error {
		if _, err := c.Nodes[0].Admin().Status(bounded(t)); err == nil || !strings.Contains(err.Error(), "no store has ever reported") {
			return errors.Join(errors.New("its status does not send the caller elsewhere"), err)
		}
		return nil
	})
	controltest.Eventually(t, func() error {
		// These stores have no runs, so that is the one refusal which a node that hears them gives.
		_, err := c.Admin().TakePermits(bounded(t), client.PermitRequest{Nodes: []string{"1"}})
		if err != nil && !strings.Contains(err.Error(), "is down or stopping already") {
			return err
		}
		return nil
	})
}

func TestAStoreThatOtherNodesHearIsNotGivenUp(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	for i := range c.Nodes {
		controltest.NewStores(t, slices.Delete(c.Addresses(), i, i+1)).AddTo(fmt.Sprint("r", i))
	}
	var oracle *controltest.Node
	var missed []uint64
	controltest.Eventually(t, func() error {
		oracle = c.Nodes[slices.Index(c.Addresses(), c.Nodes[0].Status().Oracle)]
		if missed = oracle.Status().CutOff(); len(missed) != 1 {
			return fmt.Errorf("the oracle is cut off from %v", missed)
		}
		return nil
	})
	conflict(t, oracle.Admin().LoseStore(bounded(t), missed[0]), "is running")
}

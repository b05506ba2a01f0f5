package conformance

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A firewall that admits connections in only one direction does this. The other two control nodes can call the store.
func TestARangeIsSplitThoughTheOracleHearsItsLeaderAndCannotCallIt(t *testing.T) {
	if knownbug.Expected(t, "An oracle that hears a store and cannot call it does not split, move or repair the ranges that it leads", "only another oracle could split the range") {
		return
	}
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(s.Stores[0]))
	oracle := rig.NodeAt(s.status().Oracle)
	rig.Apply(fault.Rule{From: []string{oracle.Name}, To: namesOf(s.Stores[:1]), Cut: true, OnlyCalls: true})
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	if err := s.admin(oracle.Addr()).Split(ctx, []byte("m")); err != nil {
		oracle.Kill() // That is the cure which the known issue gives.
		if err := s.admin(s.ControlAddrs()...).Split(s.context(), []byte("m")); err != nil {
			t.Fatalf("another oracle does no better: %v", err)
		}
		t.Errorf("only another oracle could split the range: %v", err)
	}
}

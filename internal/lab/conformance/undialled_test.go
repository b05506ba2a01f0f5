package conformance

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// A firewall that admits connections in only one direction does this. The other two control nodes can call the store.
func TestARangeIsSplitThoughTheOracleHearsItsLeaderAndCannotCallIt(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(s.Stores[0]))
	oracle := rig.NodeAt(s.status().Oracle)
	rig.Apply(fault.Rule{From: []string{oracle.Name}, To: namesOf(s.Stores[:1]), Cut: true, OnlyCalls: true})
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	s.must(s.admin(oracle.Addr()).Split(ctx, []byte("m")))
}

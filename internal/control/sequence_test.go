package control_test

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// stampThrough opens sessions until one stamps a transaction, and checks that stamp against real time.
func stampThrough(t *testing.T, link *uplink.Link) (relayed bool) {
	t.Helper()
	for ctx := bounded(t); ; {
		session := link.OpenSession(ctx, true, nil)
		if session == nil {
			t.Fatal("no session gave a stamp")
		}
		before := must(link.Timestamp(ctx))(t)
		var commit timestamp.TS
		session.Send(&sequence.Up{Mark: 1, Votes: []sequence.Vote{{Part: sequence.Part{Name: sequence.Name{Start: 1}, Count: 1}, Mark: 1}}})
		session.Run(func(m *sequence.Down) {
			if len(m.Answers) > 0 {
				commit = m.Answers[0].Commit
				session.Close()
			}
		})
		if commit != 0 {
			if after := must(link.Timestamp(ctx))(t); commit <= before || commit >= after {
				t.Fatalf("the stamp %d is not between %d and %d", commit, before, after)
			}
			return session.Relayed
		}
	}
}

func TestASessionIsRelayedIfTheOracleIsOutOfReachAndOpensAgainAfterAFailover(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	c.Stores().Add(3, 3)
	all := c.Link()
	must(all.Timestamp(bounded(t)))(t)
	stampThrough(t, all)

	relayed := 0
	for _, address := range c.Addresses() {
		one := c.LinkTo([]string{address})
		if must(one.Timestamp(bounded(t)))(t); stampThrough(t, one) {
			relayed++
		}
	}
	if relayed == 0 {
		t.Error("no session was relayed")
	}

	if err := c.Nodes[slices.Index(c.Addresses(), c.Nodes[0].Status().Oracle)].Stop(); err != nil {
		t.Fatal(err)
	}
	stampThrough(t, all)
}

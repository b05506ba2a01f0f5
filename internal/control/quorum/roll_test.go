package quorum

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// hearsAll is the Listener of a test's node, whose address for clients is its peer address.
type hearsAll struct{ *Quorum }

func (hearsAll) HasLog() bool                                        { return true }
func (hearsAll) HearsOracle() bool                                   { return true }
func (hearsAll) CheckDir() error                                     { return nil }
func (hearsAll) HearsStores() []uint64                               { return nil }
func (hearsAll) CallStores(context.Context) []uint64                 { return nil }
func (hearsAll) HearsCaptures() []string                             { return nil }
func (h hearsAll) MemberAt(_ context.Context, address string) uint64 { return h.memberOf(address) }

func (n *testNode) callsUp(other *testNode) bool {
	return slices.Contains(n.CallRoll(bounded(n.t)), Presence{Address: other.cfg.Address, Up: true})
}

func TestANodeIsDownFromTheMomentThatItStops(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	asked, gone := nodes[0], nodes[1]
	for ctx := bounded(t); !asked.callsUp(gone); {
		if !sleep.For(ctx, retryPause) {
			t.Fatalf("the roll is %+v", asked.CallRoll(t.Context()))
		}
	}
	if gone.stop(); asked.callsUp(gone) {
		t.Error("a node that has stopped is said to be up")
	}
}

func TestTheRollNamesANodeThatCouldNotGoOnWithEachOther(t *testing.T) {
	peers := []string{"a:1", "b:1", "c:1"}
	for why, spoil := range map[string]func(addresses []string, answers []attendance){
		"":                                   func([]string, []attendance) {},
		"does not reach peer address c:1":    func(_ []string, a []attendance) { a[0].Reaches = peers[:2] },
		"peer address b:1 does not find it":  func(_ []string, a []attendance) { a[1].Finds = []uint64{3} },
		"its copy of the log":                func(_ []string, a []attendance) { a[0].HearsOracle, a[0].LacksLog = false, true },
		"the oracle does not reach it":       func(_ []string, a []attendance) { a[0].HearsOracle = false },
		"does not keep up":                   func(_ []string, a []attendance) { a[0].Behind = true },
		"does not hear store 2":              func(_ []string, a []attendance) { a[0].Stores = []uint64{1, 3} },
		"no answer from store 3":             func(_ []string, a []attendance) { a[1].Called, a[2].Called = []uint64{3}, []uint64{3} },
		"does not hear capture node d:0":     func(_ []string, a []attendance) { a[1].Captures, a[2].Captures = []string{"d:0"}, []string{"d:0"} },
		"same --advertise":                   func(addresses []string, _ []attendance) { addresses[1] = addresses[0] },
		"no node with the same --peers has ": func(addresses []string, a []attendance) { addresses[0], a[0] = "", attendance{} },
	} {
		addresses := []string{"a:0", "b:0", "c:0"}
		var answers []attendance
		for member := range uint64(3) {
			answers = append(answers, attendance{Member: member + 1, HearsOracle: true, Stores: []uint64{1, 2, 3}, Reaches: peers, Finds: []uint64{1, 2, 3}})
		}
		spoil(addresses, answers)
		if roll := judgeRoll(peers, addresses, answers); len(roll) != 3 || roll[0].Up != (why == "") || !strings.Contains(roll[0].Why, why) || !roll[2].Up {
			t.Errorf("the roll is %+v, want the first node to have %q", roll, why)
		}
	}
}

func TestANodeThatCouldHaveNoRoundConfirmedIsNoSuccessor(t *testing.T) {
	peers, answers := []string{"a:1", "b:1"}, []attendance{
		{Member: 1, Stores: []uint64{1, 2, 3}, Finds: []uint64{0, 0}},
		{Member: 2, Stores: []uint64{1, 2}, Finds: []uint64{0, 3}},
	}
	if peer, stores := bestHearing(peers, answers); peer != "b:1" || stores != 2 {
		t.Errorf("the successor is %q, with %d stores", peer, stores)
	}
}

// Hearsay about a node that has answered could send the oracle to and fro.
func TestAPeerStandsForAnotherOnlyIfThatOneIsSilent(t *testing.T) {
	peers, answers := []string{"a:1", "b:1"}, []attendance{{}, {Member: 2, Finds: []uint64{1, 3}, Beyond: map[string]int{"a:1": 3, "self:1": 4}}}
	if peer, stores := bestHearing(peers, answers); peer != "b:1" || stores != 3 {
		t.Errorf("the successor is %q, with %d stores", peer, stores)
	}
	answers[0] = attendance{Member: 1, Stores: []uint64{1, 2, 3}, Finds: []uint64{0, 0}}
	if peer, stores := bestHearing(peers, answers); peer != "" {
		t.Errorf("the successor is %q, with %d stores, and could pass the place on to nobody", peer, stores)
	}
}

func TestANodeWithASlowDiskIsBlamedForThePeersThatItDoesNotFind(t *testing.T) {
	peers := []string{"a:1", "b:1", "c:1"}
	var answers []attendance
	for member := range uint64(3) {
		answers = append(answers, attendance{Member: member + 1, HearsOracle: true, Reaches: peers, Finds: []uint64{1, 2, 3}})
	}
	if answers[0].Slow = true; !judgeRoll(peers, peers, answers)[0].Up {
		t.Error("a slow node that is in touch with both others is down")
	}
	answers[0].Finds = nil
	if roll := judgeRoll(peers, peers, answers); roll[0].Up || !strings.Contains(roll[0].Why, "check its disk") || !roll[1].Up || !roll[2].Up {
		t.Errorf("the roll is %+v", roll)
	}
}

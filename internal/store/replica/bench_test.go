package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// BenchmarkCommit takes one-key transactions through three hosts, from the prewrite to the feed.
func BenchmarkCommit(b *testing.B) {
	c := newRig(b, 3)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		c.put(strconv.Itoa(i))
		if i%100 == 0 {
			c.tick()
		}
	}
}

// BenchmarkCommitsOnManyRanges is like a busy store: each turn has a few writes for each of many
// ranges, most of which have left the processor's caches. A third of the writes go to eight hot ranges.
func BenchmarkCommitsOnManyRanges(b *testing.B) {
	const ranges, hotRanges, perTurn = 1000, 8, 40
	c := newRig(b, 3)
	var starts []string
	for i := range ranges {
		starts = append(starts, fmt.Sprintf("%04d", i))
	}
	for keys := range slices.Chunk(starts, 100) {
		c.split(keys...)
	}
	random, leader := rand.New(rand.NewPCG(1, 2)), c.nodes[1]
	var open []*client
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		t, among := c.client(), []int{ranges, ranges, hotRanges}[i%3]
		leader.submit(t.prewrite(starts[random.IntN(among)] + strconv.Itoa(i)))
		if open = append(open, t); len(open) < perTurn {
			continue
		}
		c.settle()
		for _, t := range open {
			leader.submit(t.own(txn.Commit(&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(t.primary)}, StartVersion: uint64(t.start), CommitVersion: uint64(c.now())})))
		}
		if c.settle(); len(leader.changes) != perTurn {
			b.Fatalf("%d of %d transactions reached the feed", len(leader.changes), perTurn)
		}
		open, leader.changes, leader.promises = open[:0], leader.changes[:0], leader.promises[:0]
		for _, n := range c.running() {
			n.host.Tick(TickInterval)
		}
		c.turns = 0
	}
}

// BenchmarkRestartRaft is what a steady follower pays when it next needs Raft, as for an election.
func BenchmarkRestartRaft(b *testing.B) {
	r := newRig(b, 3).nodes[2].replica("")
	b.ReportAllocs()
	for b.Loop() {
		r.startRaft()
	}
}

package txn

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Others write the keys, and the transaction's own requests overtake it, between all the steps of a lookup.
func TestAParkedCommandIsAnsweredAsIfItHadJustCome(t *testing.T) {
	const start = 21
	keys, parked := [][]byte{[]byte("a"), []byte("b")}, 0
	prewrite := func(start uint64, op kvrpcpb.Op, keys ...[]byte) Command {
		req := &kvrpcpb.PrewriteRequest{StartVersion: start, MinCommitTs: start + 1, PrimaryLock: keys[0], LockTtl: 1 << 20}
		for _, key := range keys {
			req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Op: op, Key: key})
		}
		return Prewrite(req)
	}
	commit := func(start, at uint64, keys ...[]byte) Command {
		return Commit(&kvrpcpb.CommitRequest{StartVersion: start, CommitVersion: at, Keys: keys})
	}
	describe := func(out Outcome) string {
		if out.Effects != nil {
			return fmt.Sprintf("%v %x", out.Reply, out.Effects.Append(nil))
		}
		return fmt.Sprint(out.Reply, out.Err, out.Wait, out.Certain)
	}
	commands := []Command{
		prewrite(start, kvrpcpb.Op_Insert, keys...), prewrite(start, kvrpcpb.Op_Put, keys...), commit(start, start+5, keys...), rollbackOf(start, "a"),
		CheckStatus(&kvrpcpb.CheckTxnStatusRequest{LockTs: start, PrimaryKey: keys[0]}), Expire(Push{ID: ID{Start: start, Primary: "b"}}),
	}
	for seed := range uint64(3000) {
		random, l, now := rand.New(rand.NewPCG(seed, 0)), newLeader(t), uint64(2)
		meddle := func() {
			for range random.IntN(3) {
				key, op := keys[random.IntN(2)], []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock}[random.IntN(3)]
				began := now + 2
				if now += 4; now > start && random.IntN(3) == 0 {
					began = start
				}
				if random.IntN(4) == 0 {
					l.run(rollbackOf(timestamp.TS(began), string(key)))
				} else {
					l.run(prewrite(began, op, key))
					l.run(commit(began, now, key))
				}
			}
		}
		for range random.IntN(6) {
			meddle()
		}
		if random.IntN(2) == 0 {
			l.restart()
		}
		c, r := commands[random.IntN(len(commands))], l.Range
		out := c.Eval(&r)
		for rounds := 1; out.Lookup != nil; out, rounds = c.Eval(&r), rounds+1 {
			if parked++; rounds > len(keys) {
				t.Fatalf("seed %d: it has been parked %d times", seed, rounds)
			}
			meddle()
			view := l.Applier.Engine.View()
			meddle()
			l.check(out.Lookup.Run(view, 0))
			view.Close()
			out.Lookup.Finish()
			meddle()
		}
		if got, want := describe(out), describe(l.eval(c)); got != want {
			t.Fatalf("seed %d: got %s, want %s", seed, got, want)
		}
		if r.Past != nil {
			r.Past.Close()
		}
		if l.Applier.Watched() > 0 {
			t.Fatalf("seed %d: keys are still watched", seed)
		}
	}
	if parked < 500 {
		t.Errorf("only %d were parked", parked)
	}
}

package clients

import (
	"context"
	"math/rand/v2"
	"time"
)

const maxLongLife = 8 * time.Second

// A script is one way for a transaction to go.
type script struct {
	kind string
	act  func(*manualTxn, *rand.Rand)
}

// quickScripts take no longer than an ordinary transaction.
var quickScripts = []script{
	{"by-hand", func(t *manualTxn, _ *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commit()
	}},
	{"roll-back", func(t *manualTxn, _ *rand.Rand) {
		t.prewrite(t.mutations...)
		t.finish()
		t.replayPrewrite()
	}},
	{"vanish-after-prewrite", func(t *manualTxn, _ *rand.Rand) { t.prewrite(t.mutations...) }},
	{"vanish-before-primary", func(t *manualTxn, _ *rand.Rand) { t.prewrite(t.mutations[1:]...) }},
	{"vanish-after-commit", func(t *manualTxn, _ *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commitPrimary(0, callTimeout)
	}},
	{"vanish-in-commit", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commitPrimary(0, upTo(dice, 3*time.Millisecond))
	}},
	{"repeat-prewrite", func(t *manualTxn, _ *rand.Rand) {
		t.prewrite(t.mutations...)
		t.prewrite(t.mutations...)
		t.commit()
		t.replayPrewrite()
	}},
	{"late-primary", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations[1:]...)
		t.wait(upTo(dice, lockTTL/2))
		t.prewrite(t.mutations[0])
		t.commit()
	}},
	{"stale-timestamp", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commitPrimary(upTo(dice, lockTTL/2), callTimeout)
		t.finish()
	}},
}

// slowScripts outlast a lock's time to live.
var slowScripts = []script{
	{"run-long", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.live(upTo(dice, maxLongLife))
		t.commit()
	}},
	{"wake-late", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.wait(lockTTL/2 + upTo(dice, 2*lockTTL))
		t.commit()
	}},
	{"start-long-ago", func(t *manualTxn, dice *rand.Rand) {
		t.wait(upTo(dice, 3*lockTTL))
		t.prewrite(t.mutations...)
		t.commit()
	}},
	{"very-stale-timestamp", func(t *manualTxn, dice *rand.Rand) {
		t.prewrite(t.mutations...)
		t.commitPrimary(upTo(dice, 3*lockTTL), callTimeout)
		t.finish()
	}},
}

func (w *Workload) misbehave(ctx context.Context, dice *rand.Rand) {
	w.play(ctx, dice, pick(dice, quickScripts...), oneIn(dice, 4))
}

func (w *Workload) dawdle(ctx context.Context, dice *rand.Rand) {
	w.play(ctx, dice, pick(dice, slowScripts...), false)
}

// play runs a script, on keys that other clients want if contend is set.
func (w *Workload) play(ctx context.Context, dice *rand.Rand, s script, contend bool) {
	key := func(dice *rand.Rand) string {
		if contend {
			return w.keys.any(dice)
		}
		return pick(dice, w.keys.lonely(dice), w.keys.plain(dice.IntN(plainKeys)))
	}
	mutations := w.mutations(dice, 1+dice.IntN(4), key)
	if !contend && oneIn(dice, 4) {
		mutations = append(mutations, mutation{w.keys.odd(dice), []byte{}})
	}
	w.runManual(ctx, s.kind, mutations, !oneIn(dice, 4), func(t *manualTxn) { s.act(t, dice) })
}

package sim

import (
	"math"
	"time"
)

// This file takes time from the nodes, as a cloud's other tenants do.

const medianStall = 30 * ms

// stolenShares are the shares of their time that shared machines were measured to lose, at each tenth of them.
var stolenShares = []float64{0.01, 0.05, 0.09, 0.12, 0.16, 0.20, 0.28, 0.36, 0.44, 0.52, 0.72}

// startStalls has each store and capture node stall until the storm ends. The lengths are log-normal, with a p99 of ten times the median.
func (w *world) startStalls() {
	for _, m := range w.machines {
		w.keepStalling(func() func() {
			p := m.process
			if p == nil || p.paused {
				return func() {}
			}
			p.paused = true
			return p.resume
		})
	}
	for _, c := range w.captures {
		w.keepStalling(func() func() {
			c.paused = true
			return c.resume
		})
	}
}

func (w *world) keepStalling(stall func() (resume func())) {
	share := pick(w, stolenShares...)
	meanRun := float64(medianStall) * math.Exp(0.5) * (1 - share) / share
	w.spawn(func(a *actor) {
		for a.sleep(time.Duration(w.rand.ExpFloat64() * meanRun)); !w.healed; a.sleep(time.Duration(w.rand.ExpFloat64() * meanRun)) {
			w.count("stalls", 1)
			resume := stall()
			a.sleep(min(time.Duration(float64(medianStall)*math.Exp(w.rand.NormFloat64())), 2*time.Second))
			resume()
		}
	})
}

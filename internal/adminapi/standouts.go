package adminapi

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A store stands out if some time of its own is standoutFactor times the median store's, and at least so much longer.
const (
	standoutFactor                      = 4
	leastSync, leastEcho, leastLateness = 20 * time.Millisecond, 30 * time.Millisecond, 20 * time.Millisecond
)

// A Straggler is the store whose watermarks have lately been furthest behind the median store's.
type Straggler struct {
	Store         uint64  `json:"store"`
	BehindSeconds float64 `json:"behind_seconds"`
	// Step is the one that it waits for longer than others do.
	Step string `json:"step"`
}

// A Standout is a store that is doing worse than the others, whether or not control calls it slow.
type Standout struct {
	Store   uint64 `json:"store"`
	Address string `json:"address"`
	// Signs say how, as a person reads it.
	Signs []string `json:"signs"`
	// Worst is the longest of the times in those.
	Worst time.Duration `json:"-"`
}

func duration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// Standouts returns them all, the worst first.
func (s *Status) Standouts() (all []Standout) {
	up := slices.DeleteFunc(slices.Clone(s.Stores), func(store Store) bool { return !store.Up })
	median := func(of func(Store) float64) time.Duration {
		times := []float64{}
		for _, store := range up {
			times = append(times, of(store))
		}
		if slices.Sort(times); len(times) == 0 {
			return 0
		}
		return duration(times[(len(times)-1)/2])
	}
	usualSync, usualEcho := median(func(s Store) float64 { return s.SyncSeconds }), median(func(s Store) float64 { return s.EchoSeconds })
	late := map[uint64]Straggler{}
	for _, c := range s.Captures {
		if c.Waits != nil && c.Waits.Straggler != nil && c.Waits.Straggler.BehindSeconds > late[c.Waits.Straggler.Store].BehindSeconds {
			late[c.Waits.Straggler.Store] = *c.Waits.Straggler
		}
	}
	for _, store := range up {
		out := Standout{Store: store.ID, Address: store.Address}
		note := func(seconds float64, usual, least time.Duration, sign string) {
			if d := duration(seconds); d >= max(standoutFactor*usual, usual+least) {
				out.Signs, out.Worst = append(out.Signs, fmt.Sprintf(sign, d)), max(out.Worst, d)
			}
		}
		if store.SlowBecause != "" {
			out.Signs, out.Worst = []string{"is slow, and is to lead nothing, because " + store.SlowBecause}, time.Hour
		}
		note(store.SyncSeconds, usualSync, leastSync, "its disk takes %s to sync, and the median store's at most "+max(usualSync, time.Millisecond).String())
		note(store.EchoSeconds, usualEcho, leastEcho, "its network or CPU delays every answer to its peers by at least %s")
		note(late[store.ID].BehindSeconds, 0, leastLateness, "it holds the checkpoint %s behind the median store, at the step "+late[store.ID].Step)
		if len(out.Signs) > 0 {
			all = append(all, out)
		}
	}
	slices.SortStableFunc(all, func(a, b Standout) int { return cmp.Compare(b.Worst, a.Worst) })
	return all
}

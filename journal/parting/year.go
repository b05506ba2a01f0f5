//go:build ignore

// Year estimates the minutes a year for which some range has no usable quorum, with 400 stores in racks of 8.
// Its argument is a JSON list of the copysets that placement plans for them.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
)

// All times are in minutes.
const (
	year, stores, perRack    = 525600.0, 400, 8
	person                   = 30.0   // From the stop until somebody has run `store lost`.
	dead                     = 4320.0 // A dead machine stays away for three days.
	repair                   = 11.0   // 675 GB from 16 peers at 64 MiB/s. A rack takes twice that.
	timeToPart, timeToResume = 4.0 / 60, 1.5 / 60
)

type outage struct {
	store                int
	start, end, replaced float64
	clean, restarts      bool
}

type policy struct {
	name                         string
	ungated, token, parting, any bool
	five                         bool
	giveUp, repairAfter, hold    float64
}

func draw(r *rand.Rand, p policy, peers *[stores][stores]bool, scale float64) (all []outage) {
	reboot := func() float64 { return 5 * math.Exp(0.5*r.NormFloat64()) }
	each := func(rate float64, f func(at float64)) {
		for at := r.ExpFloat64() * year / rate / scale; at < year; at += r.ExpFloat64() * year / rate / scale {
			f(at)
		}
	}
	add := func(s int, at, length, mend float64, clean, restarts bool) {
		wait := p.repairAfter
		if clean { // It has a permit.
			wait = max(wait, p.hold)
		}
		all = append(all, outage{s, at, at + length, min(at+length, at+wait+mend), clean, restarts})
	}
	each(4*stores, func(at float64) { add(r.IntN(stores), at, 10.0/60, repair, false, true) })
	each(2*stores, func(at float64) { add(r.IntN(stores), at, reboot(), repair, false, true) })
	each(0.08*stores, func(at float64) { add(r.IntN(stores), at, dead, repair, false, true) })
	each(0.2*stores/perRack, func(at float64) {
		rack, length, power := r.IntN(stores/perRack), 60*r.ExpFloat64(), r.IntN(2) == 0
		for i := range perRack {
			add(rack*perRack+i, at, length, 2*repair, false, power)
		}
	})
	byStart := func(a, b outage) int { return cmp.Compare(a.start, b.start) }
	slices.SortFunc(all, byStart)
	unplanned, next := len(all), 0
	var open []outage
	for month := range 12 {
		at := float64(month) * year / 12
		for rack := 0; rack < stores/perRack; at++ {
			for ; next < unplanned && all[next].start <= at; next++ {
				open = append(open, all[next])
			}
			open = slices.DeleteFunc(open, func(o outage) bool { return o.replaced <= at })
			if !p.ungated && slices.ContainsFunc(open, func(o outage) bool { return slices.Contains(peers[o.store][rack*perRack:][:perRack], true) }) {
				continue
			}
			longest := 0.0
			for i := range perRack {
				length := reboot()
				if longest = max(longest, length); r.Float64() < 0.002 {
					length = dead
				}
				add(rack*perRack+i, at, length, 2*repair, true, true)
				open = append(open, all[len(all)-1])
			}
			at, rack = at+longest, rack+1
		}
	}
	slices.SortFunc(all, byStart)
	return all
}

func main() {
	var three, five [][]int
	b, _ := os.ReadFile(os.Args[1])
	if err := json.Unmarshal(b, &three); err != nil {
		panic(err)
	}
	for r := rand.New(rand.NewPCG(1, 1)); len(five) < stores*8/5; {
		var set []int
		for _, rack := range r.Perm(stores / perRack)[:5] {
			set = append(set, 1+rack*perRack+r.IntN(perRack))
		}
		five = append(five, set)
	}
	for _, scale := range []float64{1, 3} {
		for _, p := range []policy{
			{name: "ee6a5eae", ungated: true},
			{name: "permits alone", repairAfter: 5, hold: 10},
			{name: "parting alone", ungated: true, token: true, parting: true, repairAfter: 5},
			{name: "both, no token", parting: true, repairAfter: 5, hold: 10},
			{name: "as built", token: true, parting: true, repairAfter: 5, hold: 10},
			{name: "as built, repair 20s", token: true, parting: true, hold: 10},
			{name: "plain raft", any: true, repairAfter: 5, hold: 10},
			{name: "five voters", five: true},
		} {
			p.giveUp, p.repairAfter = cmp.Or(p.giveUp, person), cmp.Or(p.repairAfter, 1.0/3)
			run(p, map[bool][][]int{false: three, true: five}[p.five], scale)
		}
	}
}

func run(p policy, sets [][]int, scale float64) {
	var peers [stores][stores]bool
	triples := map[[3]int]bool{}
	for _, set := range sets {
		for _, a := range set {
			for _, b := range set {
				peers[a-1][b-1] = a != b
				for _, c := range set {
					triples[[3]int{a - 1, b - 1, c - 1}] = a != b && b != c && a != c
				}
			}
		}
	}
	const years = 1000
	var totals []float64
	var sum, stops, persons float64
	for y := range years {
		var open []outage
		var total, until float64
		for _, o := range draw(rand.New(rand.NewPCG(uint64(y), 2)), p, &peers, scale) {
			open = slices.DeleteFunc(open, func(x outage) bool { return x.replaced <= o.start })
			end, called := 0.0, false
			for _, x := range open {
				if !peers[x.store][o.store] {
					continue
				}
				unaided := max(x.end, o.end)
				if p.five && !slices.ContainsFunc(open, func(z outage) bool { return triples[[3]int{x.store, z.store, o.store}] }) {
					continue
				}
				if p.any || !x.restarts || p.token && x.clean {
					unaided = min(unaided, x.end)
				}
				if p.any || !o.restarts || p.token && o.clean || p.parting && o.start-x.start > timeToPart {
					unaided = min(unaided, o.end)
				}
				unaided += timeToResume
				aided := max(min(x.end, o.end, o.start+2*person), o.start+p.giveUp) // Two dead machines take `recover`.
				end, called = max(end, min(unaided, aided)), called || aided < unaided && aided >= o.start+person
			}
			if end > until {
				if total += end - max(until, o.start); o.start > until {
					stops++
				}
				if until = end; called {
					persons++
				}
			}
			open = append(open, o)
		}
		totals, sum = append(totals, total), sum+total
	}
	slices.Sort(totals)
	fmt.Printf("x%g %-30s mean %6.2f min  p95 %6.1f  stops %5.2f  person %.3f\n", scale, p.name, sum/years, totals[years*95/100], stops/years, persons/years)
}

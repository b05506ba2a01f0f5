package result

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// never is the lag of a commit that no checkpoint covered, and the latency of one that never ended.
const never Micros = math.MaxInt64

// A piece is a consumer's record, or one partition's, with the part that holds its clock.
type piece struct {
	*Consumer
	part *Part
}

// samples are durations, grouped by the second of the run to which they belong.
type samples [][]Micros

// add counts what comes after the end with the last second, so that nothing escapes.
func (s samples) add(at, d Micros) {
	i := min(int(max(at, 0)/Second), len(s)-1)
	s[i] = append(s[i], d)
}

// A measured consumer has its figures by the second.
type measured struct {
	name          string
	apart         bool
	lag, delivery samples
	whole         samples  // From the scheduled start to the checkpoint.
	age           []Micros // The greatest in each second.
	lastStale     []Micros // The last moment of each second with an age above staleAge, or 0.
	woke          Micros
	catchUp       *CatchUp
}

// A run is all parts, laid side by side.
type run struct {
	plan      Plan
	parts     []*Part
	writers   []*Writer
	tallies   []Tally
	latency   samples // By scheduled start.
	consumers []*measured
	maxSkew   Micros
}

// Merge checks the parts of one run and computes its figures, for the given
// windows and those that the parts name. If a promise was broken, the error
// is a *BrokenError.
func Merge(parts []*Part, windows []Window) (*Report, error) {
	r, consumers, err := assemble(parts)
	if err != nil {
		return nil, err
	}
	verdict, err := check(r.plan, r.writers, consumers)
	if err = cmp.Or(err, checkJoins(parts)); err != nil {
		return nil, err
	}
	stride := int(r.plan.AckStride())
	for _, w := range r.writers {
		for i, t := range w.Seconds[:min(len(w.Seconds), r.plan.Seconds)] {
			r.tallies[i].add(t)
			for range (t.Unfinished + stride - 1) / stride {
				r.latency.add(Micros(i)*Second, never)
			}
		}
		for _, a := range w.Acks {
			r.latency.add(a.At-a.Latency, a.Latency)
		}
	}
	for _, pieces := range consumers {
		m, err := r.measure(pieces)
		if err != nil {
			return nil, err
		}
		r.consumers = append(r.consumers, m)
	}
	return r.report(verdict, windows)
}

// assemble makes sure that the parts are one whole run, and groups the consumers' records by name.
func assemble(parts []*Part) (*run, [][]piece, error) {
	if len(parts) == 0 {
		return nil, nil, errors.New("there are no results to merge")
	}
	plan := parts[0].Plan
	if plan.Seconds < 1 || plan.Seconds > maxSeconds || plan.Generators > maxGenerators {
		return nil, nil, fmt.Errorf("a run cannot last %d seconds and have %d generators", plan.Seconds, plan.Generators)
	}
	r := &run{plan: plan, parts: parts, tallies: make([]Tally, plan.Seconds), latency: make(samples, plan.Seconds)}
	byName, generators := map[string][]piece{}, map[int]int{}
	for _, p := range parts {
		other := p.Plan
		if other.Start = plan.Start; other != plan || !p.Plan.Start.Equal(plan.Start) {
			return nil, nil, fmt.Errorf("the results are of different runs: %+v and %+v", plan, p.Plan)
		}
		if !p.whole() {
			return nil, nil, errors.New("a result is damaged")
		}
		for _, w := range p.Writers {
			if w.Problem != "" {
				return nil, nil, fmt.Errorf("the history cannot be checked, because a writer did not finish: %s", w.Problem)
			}
			r.writers = append(r.writers, w)
			generators[w.Generator]++
		}
		for _, c := range p.Consumers {
			byName[c.Name] = append(byName[c.Name], piece{c, p})
		}
	}
	for i := range plan.Generators {
		if generators[i] > 1 {
			return nil, nil, fmt.Errorf("there are %d results of generator %d/%d; the check needs one of each", generators[i], i, plan.Generators)
		} else if generators[i] == 0 {
			r.writers = append(r.writers, &Writer{Generator: i, Ledger: NewLedger(plan), Draft: true})
		}
	}
	var consumers [][]piece
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		consumers = append(consumers, byName[name])
	}
	return r, consumers, nil
}

func (p *Part) whole() bool {
	return len(p.Probes) > 0 &&
		!slices.ContainsFunc(p.Writers, func(w *Writer) bool { return w == nil || w.Ledger == nil }) &&
		!slices.ContainsFunc(p.Consumers, func(c *Consumer) bool { return c == nil || c.Ledger == nil || len(c.Checkpoints) == 0 })
}

// measure finds each sampled commit's lag to one consumer. A consumer in
// several pieces has a commit covered when all of them have.
func (r *run) measure(pieces []piece) (*measured, error) {
	n := r.plan.Seconds
	m := &measured{
		name: pieces[0].Name, apart: pieces[0].Apart,
		lag: make(samples, n), whole: make(samples, n), delivery: make(samples, n), age: make([]Micros, n), lastStale: make([]Micros, n),
	}
	arrivals := make([]map[timestamp.TS]Micros, len(pieces))
	for i, p := range pieces {
		arrivals[i] = make(map[timestamp.TS]Micros, len(p.Arrivals))
		for _, a := range p.Arrivals {
			arrivals[i][a.TS] = max(arrivals[i][a.TS], a.At)
		}
		m.sampleAge(p)
	}
	for _, part := range r.parts {
		skews, err := r.skews(part, pieces)
		if err != nil {
			return nil, err
		}
		for _, w := range part.Writers {
			for _, ack := range w.Acks {
				var lag, delivery Micros
				arrived := false
				for i, p := range pieces {
					skew := skews[i].at(ack.At)
					lag, r.maxSkew = max(lag, p.lag(ack, skew)), max(r.maxSkew, skew)
					if at, ok := arrivals[i][ack.TS]; ok {
						arrived, delivery = true, max(delivery, at-ack.At+skew)
					}
				}
				m.lag.add(ack.At, lag)
				m.whole.add(ack.At, min(lag, never-ack.Latency)+ack.Latency)
				if arrived {
					m.delivery.add(ack.At, delivery)
				} else if lag == never && Sampled(ack.TS, r.plan.ArrivalStride()) {
					m.delivery.add(ack.At, never)
				}
			}
		}
	}
	if pieces[0].Woke > 0 {
		m.woke, m.catchUp = pieces[0].Woke, r.catchUp(pieces)
	}
	return m, nil
}

func (r *run) skews(from *Part, pieces []piece) (skews []skew, err error) {
	skews = make([]skew, len(pieces))
	for i, p := range pieces {
		if p.part == from || len(from.Writers) == 0 {
			continue
		}
		if skews[i], err = skewOf(from.Probes, p.part.Probes, r.plan.Seconds); err != nil {
			return nil, err
		}
	}
	return skews, nil
}

func (p piece) lag(ack Ack, skew Micros) Micros {
	i := sort.Search(len(p.Checkpoints), func(i int) bool { return p.Checkpoints[i].TS >= ack.TS })
	if i == len(p.Checkpoints) {
		return never
	}
	return p.Checkpoints[i].At - ack.At + skew
}

const (
	ageStep  = Second / 1000
	staleAge = Second
)

// sampleAge goes by the clock and not by events, so that a freeze shows even without commits.
func (m *measured) sampleAge(p piece) {
	held, born := 0, issued(p.part.Probes, p.Checkpoints[0].TS)
	for at := Micros(0); at < Micros(len(m.age))*Second; at += ageStep {
		for held+1 < len(p.Checkpoints) && p.Checkpoints[held+1].At <= at {
			held++
			born = issued(p.part.Probes, p.Checkpoints[held].TS)
		}
		second := at / Second
		if m.age[second] = max(m.age[second], at-born); at-born > staleAge {
			m.lastStale[second] = max(m.lastStale[second], at+ageStep)
		}
	}
}

// catchUp measures a stalled consumer from its waking until its checkpoint is fresh.
func (r *run) catchUp(pieces []piece) *CatchUp {
	c, share := &CatchUp{}, r.share(pieces)
	live := share * float64(r.plan.Rate*r.plan.WritesPerCommit())
	var took, gap Micros
	for _, p := range pieces {
		last := p.Woke
		for _, cp := range p.Checkpoints {
			if cp.At < p.Woke {
				continue
			}
			if gap, last = max(gap, cp.At-last), cp.At; cp.At-issued(p.part.Probes, cp.TS) <= staleAge {
				break
			}
		}
		took = max(took, last-p.Woke, 1)
		for second, n := range p.Received {
			if from := Micros(second) * Second; from+Second <= p.Woke {
				c.Backlog -= n
			} else if from+Second <= last {
				c.Changes += n
			} else if from < last {
				// What came after it had caught up came at the live rate.
				c.Changes += max(n-int(live*float64(from+Second-last)/float64(Second))/len(pieces), 0)
			}
		}
	}
	for _, t := range r.tallies[:min(int(pieces[0].Woke/Second), len(r.tallies))] {
		c.Backlog += int(share * float64(t.Changes))
	}
	c.Seconds, c.LongestGap = float64(took)/float64(Second), millis(gap)
	c.PerSecond = float64(c.Changes) / c.Seconds
	c.TimesLive = c.PerSecond / cmp.Or(live, 1)
	return c
}

// share returns the part of all changes that a consumer reads.
func (r *run) share(pieces []piece) float64 {
	if pieces[0].Table == "" {
		return 1
	}
	var read, written uint64
	for _, p := range pieces {
		read += p.Ledger.Count()
	}
	for _, w := range r.writers {
		written += w.Ledger.Count()
	}
	return float64(read) / float64(max(written, 1))
}

package result

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const ms = Second / 1000

var testPlan = Plan{Start: time.Unix(1_800_000_000, 0), Seconds: 40, Traffic: workload.Traffic{Rate: 200}, Generators: 1, MaxSamples: 1 << 20}

func tsAt(at Micros) timestamp.TS {
	return timestamp.At(testPlan.Start.Add(time.Duration(at)*time.Microsecond)) + 1
}

// An event of a feed is a change, or with no key a checkpoint.
type event struct {
	at Micros
	change.Change
}

// history has a commit every 5 ms, acknowledged 2 ms after its timestamp, and
// a checkpoint every 10 ms, which takes 30 ms to arrive.
func history() (commits []change.Change, feed []event) {
	for i, at := 0, Micros(0); at <= 40*Second; i, at = i+1, at+5*ms {
		if at < 40*Second {
			c := change.Change{TS: tsAt(at), Key: fmt.Appendf(nil, "%s/%d", []string{"bid", "load"}[i%2], i%50), Value: fmt.Append(nil, i)}
			commits, feed = append(commits, c), append(feed, event{at + 30*ms, c})
		}
		if i%2 == 0 {
			feed = append(feed, event{at + 30*ms, change.Change{TS: tsAt(at)}})
		}
	}
	return commits, feed
}

// probes are those of a process whose clock reads the true time plus offset(true time).
func probes(seed uint64, offset func(Micros) Micros) (ps []Probe) {
	r := rand.New(rand.NewPCG(seed, 0))
	for at := -Second; at < 41*Second; at += ms + Micros(r.IntN(100))*ms {
		ps = append(ps, Probe{at - ms/2 + offset(at), at + ms/2 + offset(at), tsAt(at)})
	}
	return ps
}

func exact(Micros) Micros { return 0 }

func writerPart(commits []change.Change) *Part {
	w := &Writer{Ledger: NewLedger(testPlan)}
	for _, c := range commits {
		at := micros(c.TS) + 2*ms
		w.Ledger.Enter(c.TS, c.Key, c.Value, c.Delete)
		w.Acks = append(w.Acks, Ack{at, 2 * ms, c.TS})
		w.At(at).add(Tally{Offered: 1, Committed: 1, Changes: 1})
	}
	return &Part{Plan: testPlan, Probes: probes(1, exact), Writers: []*Writer{w}}
}

func micros(ts timestamp.TS) Micros { return Micros(ts.Time().Sub(testPlan.Start).Microseconds()) }

func consume(name string, feed []event, commitOrder bool, offset func(Micros) Micros) *Consumer {
	from := tsAt(-10 * ms)
	c := &Consumer{Name: name, Ledger: NewLedger(testPlan), Checkpoints: []Mark{{0, from}}}
	s := NewStream(testPlan, from, commitOrder)
	for _, e := range feed {
		var err error
		if at := e.at + offset(e.at); e.Key != nil {
			err = s.Change(at, e.TS, e.Key, e.Value, e.Delete)
		} else if err = s.Checkpoint(e.TS); err == nil {
			c.Reached(testPlan, at, e.TS)
		}
		if err != nil {
			c.Broken = err.Error()
			break
		}
	}
	c.Absorb(s)
	return c
}

func mergeOne(feed []event, commitOrder bool, windows ...Window) (*Report, error) {
	commits, good := history()
	p := writerPart(commits)
	p.Consumers = []*Consumer{consume("good", good, true, exact), consume("tested", feed, commitOrder, exact)}
	return Merge([]*Part{p}, windows)
}

func TestACleanRunHasTheFiguresItWasBuiltWith(t *testing.T) {
	_, feed := history()
	r, err := mergeOne(feed, true)
	if err != nil {
		t.Fatal(err)
	}
	w := r.Windows[0]
	if w.Lag != (Spread{28, 33, 33}) || w.Latency != (Spread{2, 2, 2}) || w.Covered != (Spread{30, 35, 35}) || w.Consumers[0].Delivery.Max != 28 || w.CommittedRate != 200 || w.Age < 39 || w.Age > 41 {
		t.Errorf("got %+v", w)
	}
	if r.Check.Changes != 8000 || r.Check.Intervals != 40 || r.Check.Keys == 0 || r.Check.Keys == 50 || len(r.Timeline) != 40 {
		t.Errorf("got %+v and %d moments", r.Check, len(r.Timeline))
	}
}

func TestARunWhoseWritersGaveUpIsCheckedAsFarAsItCanBe(t *testing.T) {
	merge := func(lose int) (*Report, error) {
		commits, feed := history()
		// The writer never heard of the commits of the last ten seconds.
		p := writerPart(commits[:6000])
		w := p.Writers[0]
		w.Unfinished, w.CertainUpTo, w.At(30*Second).Unfinished = 2000, commits[5999].TS, 2000
		feed = slices.DeleteFunc(feed, func(e event) bool { return e.Key != nil && e.TS == commits[lose].TS })
		p.Consumers = []*Consumer{consume("tested", feed, true, exact)}
		return Merge([]*Part{p}, nil)
	}
	r, err := merge(7000)
	if err != nil {
		t.Fatal(err)
	}
	if r.Check.Unfinished != 2000 || r.Windows[0].Latency.P99.String() != "never" || !strings.Contains(r.String(), "INCOMPLETE") {
		t.Error(r)
	}
	if _, err := merge(3000); !errors.As(err, new(*BrokenError)) {
		t.Errorf("a loss from before the writer's doubts got %v", err)
	}
}

func TestAStallShowsInTheWorstTenSecondsAndInTheTimeBackToCalm(t *testing.T) {
	_, feed := history()
	for i, e := range feed { // Nothing arrives from 20 s to 24.5 s.
		if e.at >= 20*Second {
			feed[i].at = max(e.at, 24500*ms)
		}
	}
	r, err := mergeOne(feed, true, Window{"before", 0, 10}, Window{"worst", 11, 21}, Window{"short", 22, 26}, Window{"long", 22, 40})
	if err != nil {
		t.Fatal(err)
	}
	if want := (Stretch{11, r.Windows[1].Lag.P99}); r.WorstLag != want || want.Lag < 4000 {
		t.Errorf("the worst stretch is %+v, want %+v", r.WorstLag, want)
	}
	if short, long := r.MeasureCalm(r.Windows[0], r.Windows[2]), r.MeasureCalm(r.Windows[0], r.Windows[3]); short.String() != "never" || long != 3000 {
		t.Errorf("calm came after %s ms in the short window and %s ms in the long one", short, long)
	}
}

func TestTheLedgerHashesAsTheFeedDoes(t *testing.T) {
	l, want := NewLedger(testPlan), change.Sum{}
	for _, c := range []change.Change{{TS: 5, Key: []byte("k"), Value: []byte("v")}, {TS: 6, Key: []byte("k"), Delete: true}} {
		l.Enter(c.TS, c.Key, c.Value, c.Delete)
		record, _ := change.Block{}.Append(c).Cut()
		want.Add(record)
	}
	if got := l.total(0, 'k'); got.Count != want.Count || got.Digest != want.Digest {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// Every way of spoiling a feed is tried on keys within the sample and outside it.
func TestEveryBadHistoryIsRejected(t *testing.T) {
	for name, spoil := range map[string]func(feed []event, i int) []event{
		"a lost change":     func(f []event, i int) []event { return slices.Delete(f, i, i+1) },
		"a duplicate":       func(f []event, i int) []event { return slices.Insert(f, i, f[i]) },
		"other bytes":       func(f []event, i int) []event { f[i].Value = []byte("x"); return f },
		"a put as a delete": func(f []event, i int) []event { f[i].Value, f[i].Delete = nil, true; return f },
		"another timestamp": func(f []event, i int) []event { f[i].TS--; return f },
		"an aborted write": func(f []event, i int) []event {
			extra := f[i]
			extra.Key = []byte("track/1")
			return slices.Insert(f, i+1, extra)
		},
		"a change after its checkpoint": func(f []event, i int) []event { return slices.Delete(slices.Insert(f, i+4, f[i]), i, i+1) },
		"a checkpoint that falls": func(f []event, i int) []event {
			return slices.Insert(f, i, event{f[i].at, change.Change{TS: f[i].TS.Add(-time.Second)}})
		},
		"a last checkpoint that went too far": func(f []event, i int) []event {
			return append(f[:i], event{f[i].at, change.Change{TS: f[i].TS.Add(time.Second)}})
		},
	} {
		for i := 3000; i < 3012; i++ {
			for _, commitOrder := range []bool{true, false} {
				if _, feed := history(); feed[i].Key != nil {
					report, err := mergeOne(spoil(feed, i), commitOrder)
					if broken, ok := errors.AsType[*BrokenError](err); !ok || broken.Consumer != "tested" || report != nil {
						t.Fatalf("%s at event %d (commit order: %t) got %v", name, i, commitOrder, err)
					}
				}
			}
		}
	}
}

// The ledgers count by the second, so they may not see a loss in the second that a
// consumer stopped in. Such a run must still not come out clean.
func TestALossInAConsumersLastSecondNeverPassesForAGoodRun(t *testing.T) {
	for _, tooFar := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond} {
		for _, first := range []int{3000, 11_900} { // In mid-run, and in its last second.
			for i := first; i < first+6; i++ {
				if _, feed := history(); feed[i].Key != nil {
					r, err := mergeOne(append(feed[:i], event{feed[i].at, change.Change{TS: feed[i].TS.Add(tooFar)}}), true)
					if _, broken := errors.AsType[*BrokenError](err); !broken && (err != nil || len(r.Check.Behind) != 1) {
						t.Errorf("a checkpoint %s past event %d got %v, %v", tooFar, i, r, err)
					}
				}
			}
		}
	}
}

func TestOrderIsCheckedAsPromised(t *testing.T) {
	_, feed := history()
	feed[3002], feed[3003] = feed[3003], feed[3002] // Two keys within one interval.
	if _, err := mergeOne(feed, false); err != nil {
		t.Errorf("order=key allows that: %v", err)
	}
	if _, err := mergeOne(feed, true); err == nil || !strings.Contains(err.Error(), "ordered") {
		t.Errorf("commit order does not: %v", err)
	}

	commits, feed := history()
	feed = slices.DeleteFunc(feed, func(e event) bool { return e.Key == nil && e.at < 40*Second })
	sampled := writerPart(commits).Writers[0].Ledger.Histories
	i := slices.IndexFunc(feed, func(e event) bool { return sampled[string(e.Key)] != nil })
	feed[i], feed[i+50] = feed[i+50], feed[i] // Two versions of one key.
	if _, err := mergeOne(feed, false); err == nil || !strings.Contains(err.Error(), "ordered") {
		t.Errorf("no order allows that: %v", err)
	}
}

func TestACommitNeverCoveredHasInfiniteLag(t *testing.T) {
	_, feed := history()
	r, err := mergeOne(feed[:len(feed)*9/10], true, Window{"early", 0, 20}, Window{"late", 20, 40})
	if err != nil {
		t.Fatal(err)
	}
	if r.Windows[0].Lag.Max != 33 || !math.IsInf(float64(r.Windows[1].Lag.P99), 1) || len(r.Check.Behind) != 1 {
		t.Errorf("got %+v", r)
	}
	var back Report
	if data, err := json.Marshal(r); err != nil || json.Unmarshal(data, &back) != nil || back.Windows[1].Lag != r.Windows[1].Lag {
		t.Errorf("JSON lost the infinity: %v, %+v", err, back.Windows)
	}
	if !strings.Contains(r.String(), "p99 checkpoint lag never") {
		t.Errorf("the text hides it:\n%s", r)
	}
	if svg := back.SVG(); xml.Unmarshal([]byte(svg), new(struct{})) != nil || strings.Contains(svg, "Inf") || strings.Contains(svg, "NaN") {
		t.Errorf("bad plot:\n%s", svg)
	}
}

func TestAFreezeWithNoCommitsShowsInTheAge(t *testing.T) {
	_, feed := history()
	feed = slices.DeleteFunc(feed, func(e event) bool { return e.Key != nil || e.at > 10*Second && e.at < 13*Second })
	p := writerPart(nil)
	p.Consumers = []*Consumer{consume("c", feed, true, exact)}
	r, err := Merge([]*Part{p}, []Window{{"fault", 10, 20}})
	if err != nil {
		t.Fatal(err)
	}
	if w := r.Windows[0]; w.Lag.Max != 0 || w.Age < 3029 || w.Age > 3032 || w.Recovery != 3000 {
		t.Errorf("got %+v", w)
	}
}

func TestNoClockCanFlatterTheLag(t *testing.T) {
	for name, c := range map[string]struct {
		offset func(Micros) Micros
		margin Millis
	}{
		"exact":    {exact, 3},
		"behind":   {func(Micros) Micros { return -700 * ms }, 3},
		"ahead":    {func(Micros) Micros { return 900 * ms }, 3},
		"drifting": {func(at Micros) Micros { return -at / 20_000 }, 5},
	} {
		commits, feed := history()
		reader := &Part{Plan: testPlan, Probes: probes(2, c.offset), Consumers: []*Consumer{consume("c", feed, true, c.offset)}}
		r, err := Merge([]*Part{writerPart(commits), reader}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range r.Timeline {
			if m.Lag.P99 < 33 || m.Lag.P99 > 33+c.margin {
				t.Errorf("with a clock that is %s, the true 33 ms came out as %s in second %d", name, m.Lag.P99, m.Second)
			}
		}
	}
}

func TestAConsumerInPiecesNeedsThemAllAndLagsAsTheSlowest(t *testing.T) {
	commits, feed := history()
	p := writerPart(commits)
	for i, table := range []string{"bid", "load"} {
		own := slices.DeleteFunc(slices.Clone(feed), func(e event) bool { return e.Key != nil && !bytes.HasPrefix(e.Key, []byte(table)) })
		p.Consumers = append(p.Consumers, consume("c", own, true, func(Micros) Micros { return Micros(i) * 100 * ms }))
	}
	if r, err := Merge([]*Part{p}, nil); err != nil || r.Windows[0].Lag.P50 != 128 {
		t.Errorf("got %v, %v", r, err)
	}
	p.Consumers = p.Consumers[:1]
	if _, err := Merge([]*Part{p}, nil); err == nil {
		t.Error("half a consumer passed")
	}
	p.Consumers[0].Table = workload.Bids
	if _, err := Merge([]*Part{p}, nil); err != nil {
		t.Errorf("that half is all of its table: %v", err)
	}
}

func TestPartsMustBeOneWholeRun(t *testing.T) {
	other, unfinished := writerPart(nil), writerPart(nil)
	other.Plan.Rate++
	unfinished.Writers[0].Problem = "3 are open"
	for want, parts := range map[string][]*Part{
		"different runs":         {writerPart(nil), other},
		"2 results of generator": {writerPart(nil), writerPart(nil)},
		"3 are open":             {unfinished},
	} {
		if _, err := Merge(parts, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARecordThatIsMissingOrEndsEarlyLeavesMarkedFiguresAndHidesNoLoss(t *testing.T) {
	commits, feed := history()
	plan := testPlan
	plan.Generators = 2
	merge := func(feed []event, draft bool) (*Report, error) {
		var even, odd []change.Change
		for i := 0; i < len(commits); i += 2 {
			even, odd = append(even, commits[i]), append(odd, commits[i+1])
		}
		parts := []*Part{writerPart(even), writerPart(odd[:1000])}
		parts[0].Plan, parts[0].Consumers = plan, []*Consumer{consume("c", feed, true, exact)}
		w := parts[1].Writers[0]
		parts[1].Plan, w.Generator, w.Draft, w.CertainUpTo = plan, 1, true, odd[999].TS
		if !draft {
			parts = parts[:1]
		}
		return Merge(parts, nil)
	}
	without := func(commit int) []event {
		return slices.DeleteFunc(slices.Clone(feed), func(e event) bool { return e.Key != nil && e.TS == commits[commit].TS })
	}
	for _, draft := range []bool{false, true} {
		r, err := merge(feed, draft)
		if err != nil || !slices.Equal(r.Check.CutShort, []int{1}) || !strings.Contains(r.String(), "INCOMPLETE") || r.Windows[0].Lag.P50 == 0 {
			t.Fatalf("draft %v: %v, %v", draft, r, err)
		}
		if _, err := merge(without(7000), draft); err == nil {
			t.Errorf("draft %v: the loss of a commit that the other generator recorded went unnoticed", draft)
		}
	}
	if _, err := merge(without(501), true); err == nil {
		t.Error("the loss of a commit that the draft has went unnoticed")
	}
}

func TestSlowProbesAddDoubtOnlyAsFarAsClocksCanDrift(t *testing.T) {
	slow := probes(1, exact)
	for i := range slow {
		if slow[i].Sent > 20*Second {
			slow[i].Received += 300 * ms
		}
	}
	s, err := skewOf(slow, probes(2, exact), 40)
	if err != nil || s.at(10*Second) > 8*ms || s.at(39*Second) > 18*ms || slices.Min(s) < 0 {
		t.Errorf("got %v, %v", s, err)
	}
}

func FuzzReadAndMerge(f *testing.F) {
	commits, feed := history()
	p := writerPart(commits[:4])
	p.Plan.Seconds, p.Probes, p.Consumers = 1, p.Probes[:30], []*Consumer{consume("c", feed[:7], true, exact)}
	p.Usage = []Usage{{Covers: 1, Role: "store", CPUSeconds: 1}}
	var file bytes.Buffer
	if err := p.Write(&file); err != nil {
		f.Fatal(err)
	}
	plain, _ := json.Marshal(p)
	f.Add(file.Bytes())
	f.Add(plain)
	f.Fuzz(func(_ *testing.T, data []byte) {
		part, err := ReadPart(bytes.NewReader(data))
		if err != nil && json.Unmarshal(data, &part) != nil || part == nil || part.Plan.Seconds > 100 {
			return
		}
		if r, err := Merge([]*Part{part}, nil); err == nil {
			_, _ = r.String(), r.SVG()
		}
	})
}

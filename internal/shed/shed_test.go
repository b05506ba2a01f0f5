package shed

import (
	"math"
	"testing"
	"time"
)

const step = 5 * time.Millisecond

// A model is a cluster of stores that each do so many transactions a second, and whose
// clients come again after a refusal. A commit takes a timestamp too.
type model struct {
	Limiter
	now      time.Duration
	capacity []float64
	queued   []float64 // Transactions.
	refused  []float64 // In each of the steps for which a refusal is held.
	commits  float64   // That have yet to take their timestamps.
}

type outcome struct {
	committed, shed float64 // A second.
	worstDelay      time.Duration
}

func newModel(capacity ...float64) *model {
	return &model{capacity: capacity, queued: make([]float64, len(capacity)), refused: make([]float64, time.Second/step)}
}

// run offers so many transactions a second. Each needs every store. One that is refused gives up one time in five.
func (m *model) run(length time.Duration, rate float64) (o outcome) {
	for end := m.now + length; m.now < end; m.now += step {
		starts := rate*step.Seconds() + m.refused[0]*0.8
		asked := math.Ceil(starts + m.commits)
		begun := starts * float64(m.Admit(int(asked), m.now)) / asked
		m.refused = append(m.refused[1:], starts-begun)
		for i, capacity := range m.capacity {
			m.commits = min(m.queued[i]+begun, capacity*step.Seconds())
			m.queued[i] += begun - m.commits
			m.Report(uint64(i), time.Duration(m.queued[i]/capacity*float64(time.Second)), m.now)
		}
		o.committed += m.commits / length.Seconds()
		o.shed += (starts - begun) / length.Seconds()
		o.worstDelay = max(o.worstDelay, m.Delay())
	}
	return o
}

func TestAnOverloadKeepsTheStoresBusyAndTheirQueuesShortAndEndsWithItsCause(t *testing.T) {
	for _, peak := range []float64{3000, 250_000} {
		for _, times := range []float64{1.2, 2, 3, 10} {
			m := newModel(peak, peak, peak)
			if o := m.run(3*time.Second, 0.9*peak); o.shed > 0 {
				t.Fatalf("below a peak of %g: %+v", peak, o)
			}
			m.run(5*time.Second, times*peak)
			if o := m.run(20*time.Second, times*peak); o.committed < 0.95*peak || o.worstDelay > 3*Target {
				t.Errorf("at %g times a peak of %g: %+v", times, peak, o)
			}
			clear(m.refused)
			m.run(2*time.Second, 0.7*peak)
			if o := m.run(time.Second, 0.7*peak); o.shed > 0 || !math.IsInf(m.Rate(), 1) {
				t.Errorf("two seconds after %g times a peak of %g: %+v", times, peak, o)
			}
		}
	}
}

func TestAQuarterOfTheStoresCannotMakeTheOthersRefuse(t *testing.T) {
	m := newModel(100, 100, 9000, 9000, 9000, 9000, 9000, 9000, 9000)
	if o := m.run(10*time.Second, 8000); o.shed > 0 {
		t.Errorf("%+v", o)
	}
}

func TestAShortBurstCostsOnlyTime(t *testing.T) {
	m := newModel(10_000, 10_000, 10_000)
	m.run(2*time.Second, 7000)
	burst := m.run(20*time.Millisecond, 50_000)
	if after := m.run(time.Second, 7000); burst.shed+after.shed > 0 || after.worstDelay <= Target {
		t.Errorf("%+v, and then %+v", burst, after)
	}
}

func TestAStoreThatHasStoppedReportingIsForgotten(t *testing.T) {
	var l Limiter
	l.Report(1, time.Minute, 0)
	if good := l.Admit(10_000, period); good > minRate {
		t.Errorf("%d were let in", good)
	}
	// The report is forgotten at once. The limit stays only for those who were refused to come back.
	l.Admit(0, reportLife+period)
	if l.Delay() != 0 {
		t.Errorf("the delay is still %s", l.Delay())
	}
	if good := l.Admit(10_000, period+returnTime); good != 10_000 {
		t.Errorf("only %d were let in", good)
	}
}

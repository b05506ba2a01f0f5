package horizon

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALeapAgesNeitherHistoryNorAHold(t *testing.T) {
	p := Policy{Retention: 4 * time.Hour, MaxHold: 72 * time.Hour, Leaps: Leaps{}.Add(hour(1110), 1000*time.Hour)}
	r := &pb.HorizonRecord{}
	_, _, _ = Ack(r, "billing", hour(108))
	for _, step := range []struct{ now, want int }{{1110, 106}, {1111, 107}, {1113, 108}, {1180, 108}, {1181, 1177}} {
		if err := p.Permit(r, hour(step.want)+1, hour(step.now)); err == nil {
			t.Errorf("at hour %d an operator may go past hour %d without force", step.now, step.want)
		}
		if p.Advance(r, Moment{Resolved: hour(step.now), Now: hour(step.now)}); r.Horizon != uint64(hour(step.want)) {
			t.Fatalf("at hour %d the horizon is %v, want hour %d", step.now, timestamp.TS(r.Horizon).Sub(0), step.want)
		}
	}
}

func TestMoreLeapsThanAreKeptMakeNothingOlderThanItIs(t *testing.T) {
	const seed, age = 1, 100 * time.Minute
	t.Log("seed", seed)
	random, now := rand.New(rand.NewPCG(seed, seed)), hour(1000)
	var leaps Leaps
	var minutes []timestamp.TS // The timestamp at each minute of real time.
	for minute := range 1000 {
		leap := time.Duration(random.IntN(1<<random.IntN(20))) * time.Second
		now = now.Add(time.Minute + leap)
		leaps, minutes = leaps.Add(now, leap).Add(now, leap), append(minutes, now)
		if len(leaps) > maxLeaps {
			t.Fatalf("%d leaps are kept", len(leaps))
		}
		if minute < 100 {
			continue
		}
		old, got := minutes[minute-100], leaps.before(now, age)
		if got > old || leaps.after(old, age) < now {
			t.Fatalf("at %s, %s counts as %s old, and only %s is", now, got, age, old)
		}
		if minute == 999 && got < minutes[minute-200] {
			t.Errorf("history is kept for twice as long as it should be")
		}
		leaps = leaps.Above(got)
	}
}

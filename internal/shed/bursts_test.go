package shed

import (
	"testing"
	"time"
)

// burstsFor has all the requests of each gap arrive in one period, as they do at an oracle that is short of cores.
// Like client/kv, the writers ask for at most twice what they last got. It returns the rate granted.
func burstsFor(l *Limiter, now *time.Duration, length, delay time.Duration, perSecond int) int {
	const gap = 200 * time.Millisecond
	granted, most := 0, perSecond
	for end := *now + length; *now < end; *now += period {
		l.Report(1, delay, *now)
		if *now%gap > 0 {
			l.Admit(1, *now)
			continue
		}
		got := l.Admit(min(perSecond/int(time.Second/gap), most), *now)
		granted, most = granted+got, max(2*got, 32)
	}
	return int(float64(granted) / length.Seconds())
}

// On 400 stores the limit fell from 240,000 to 1,000 in a second, and then took thirty to return.
func TestAShortDelayAmidBurstsCutsLittleAndNotForLong(t *testing.T) {
	t.Parallel()
	const perSecond = 250_000
	var l Limiter
	var now time.Duration
	offerFor(&l, &now, 5*time.Second, perSecond, func(uint64) time.Duration { return 0 })
	now += reportLife
	if burstsFor(&l, &now, time.Second, 100*time.Millisecond, perSecond); l.Rate() < perSecond/5 {
		t.Errorf("the limit has fallen to %.0f", l.Rate())
	}
	burstsFor(&l, &now, 3*time.Second, 0, perSecond)
	if got := burstsFor(&l, &now, time.Second, 0, perSecond); got < perSecond*9/10 {
		t.Errorf("three seconds after the delay, %d a second are let in", got)
	}
}

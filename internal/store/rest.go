package store

import (
	"runtime"
	"time"
)

const (
	// A loop that has not rested for maxUnrested is short of time.
	maxUnrested = 50 * time.Millisecond
	// A busy loop that finds nothing to do looks again after pollInterval.
	pollInterval = 200 * time.Microsecond
	// A loop is busy while it works for one part in busyShare of each busyPeriod.
	busyShare, busyPeriod = 5, 250 * time.Millisecond
)

// awaitOwnSync lets a turn of the cadence acknowledge the entries that it has just written, which would otherwise wait for
// a whole period. It waits for at most half of one, and not at all for a disk that is usually slower. It returns for how long.
func (s *store) awaitOwnSync() time.Duration {
	limit := periodFor(int(s.clusterSize.Load())) / 2
	if !s.receiver.Sparse || s.ctx.Err() != nil || s.syncDelay.get() > limit || !s.host.BeginSync() {
		return 0
	}
	began, late := time.Now(), time.NewTimer(limit)
	defer late.Stop()
	for s.host.Syncing() && s.ctx.Err() == nil {
		select {
		case input := <-s.inbox:
			input()
		case <-late.C:
			return time.Since(began)
		}
	}
	return time.Since(began)
}

// rest ends a turn, and waits for as long as the pacer or the cadence says.
//
// A loop that has time to rest polls for its peers' frames, which then wake nobody. It goes on
// taking turns for that, until one sends nothing or, if it is busy, until the peers fall silent.
// A loop that is short of time leaves the reading to other cores.
// Requests that the turn has left over do not wait for the cadence.
func (s *store) rest(began time.Time, waited time.Duration, busy, leftOver bool) {
	now := time.Now()
	s.pacer.setThrifty(s.thrifty.Load())
	worked, sleep := now.Sub(began), s.pacer.sleep
	owed, sent := s.pacer.endTurn(now, worked-waited)
	period := periodFor(int(s.clusterSize.Load()))
	s.receiver.Sparse = s.cadence.endTurn(now, period, sent)
	if s.receiver.Sparse && !leftOver {
		if owed = max(owed, period-worked); !busy {
			sleep = time.Sleep // Go's monitor would stay awake through a nap.
		}
	}
	if owed > 0 {
		s.restedAt = now
		s.receiver.Mute()
		sleep(owed)
	} else if !sent && busy && s.receiver.Muted() {
		s.pacer.sleep(pollInterval)
	} else if !sent || now.Sub(s.restedAt) > maxUnrested {
		s.receiver.Unmute()
	}
	if s.receiver.Muted() {
		s.intake.ring()
	}
}

// An ownThread keeps a busy loop on one thread, which runs nothing else. On a real disk that takes
// a third off the p99 lag. But each waking then takes two threads, so a quiet loop does without. See journal/store-cpu.md.
type ownThread struct {
	locked bool
	since  time.Time
	worked time.Duration // Since then.
}

// endTurn must be called by the loop itself.
func (t *ownThread) endTurn(began time.Time) {
	now := time.Now()
	if t.worked += now.Sub(began); now.Sub(t.since) >= busyPeriod {
		t.lock(t.worked >= now.Sub(t.since)/busyShare)
		t.since, t.worked = now, 0
	}
}

func (t *ownThread) lock(locked bool) {
	if locked && !t.locked {
		runtime.LockOSThread()
	} else if !locked && t.locked {
		runtime.UnlockOSThread()
	}
	t.locked = locked
}

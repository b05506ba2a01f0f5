package store

import (
	"sync"

	"github.com/rangefeed/rangefeed/internal/store/tikv"
)

// maxSendsOfTurn bounds the connections that the loop writes to itself after one turn.
const maxSendsOfTurn = 64

// bells holds back, while the loop works, the waking of goroutines that send its replies. Woken by the
// first reply of a turn, one would send that alone, fall asleep and be woken for the next.
type bells struct {
	mu         sync.Mutex
	holding    bool
	due, spare []dueBell
}

type dueBell struct {
	bell   chan<- struct{}
	sender tikv.Sender // If it is set and succeeds, nobody need be woken.
}

func (b *bells) hold() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holding = true
}

// release is told whether the loop has time to write replies itself, which costs less than to wake a thread.
func (b *bells) release(hasTime bool) {
	b.mu.Lock()
	due := b.due
	b.holding, b.due = false, b.spare
	b.mu.Unlock()
	for i, d := range due {
		if !hasTime || i >= maxSendsOfTurn || d.sender == nil || !d.sender.TrySend() {
			ring(d.bell)
		}
	}
	clear(due)
	b.spare = due[:0]
}

func (b *bells) ringSoon(d dueBell) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.holding {
		b.due = append(b.due, d)
	} else {
		ring(d.bell)
	}
}

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// RingSoon implements tikv.Store.
func (s *store) RingSoon(bell chan<- struct{}) { s.bells.ringSoon(dueBell{bell: bell}) }

// SendSoon implements tikv.CommitStore.
func (s *store) SendSoon(sender tikv.Sender, bell chan<- struct{}) {
	s.bells.ringSoon(dueBell{bell, sender})
}

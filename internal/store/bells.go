package store

import "sync"

// bells holds back, while the loop works, the waking of goroutines that send its replies. Woken by the
// first reply of a turn, one would send that alone, fall asleep and be woken for the next.
type bells struct {
	mu      sync.Mutex
	holding bool
	due     []chan<- struct{}
}

func (b *bells) hold() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holding = true
}

func (b *bells) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, bell := range b.due {
		ring(bell)
	}
	clear(b.due)
	b.holding, b.due = false, b.due[:0]
}

func (b *bells) ringSoon(bell chan<- struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.holding {
		b.due = append(b.due, bell)
	} else {
		ring(bell)
	}
}

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// RingSoon implements tikv.Store.
func (s *store) RingSoon(bell chan<- struct{}) { s.bells.ringSoon(bell) }

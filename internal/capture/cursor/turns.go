package cursor

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// turns shares out a fixed amount of memory. When there is a queue, it serves in
// rotation the reader that has waited longest, the one that has read most, and
// the one that opened last. So nobody starves, and a crowd of readers that will
// each read once holds back neither an older reader nor a newer one.
type turns struct {
	mu      sync.Mutex
	free    int64
	queue   []*turn // Oldest first.
	granted int
}

// standing is what a reader can claim a turn by.
type standing struct {
	readBytes int64 // From the stores.
	opened    int64 // Rises with each cursor.
}

type turn struct {
	standing
	bytes   int64
	granted chan struct{}
}

// take waits for bytes, which must not exceed the whole. It reports false if ctx
// ended first.
func (t *turns) take(ctx context.Context, bytes int64, who standing) bool {
	own := &turn{who, bytes, make(chan struct{})}
	t.mu.Lock()
	t.queue = append(t.queue, own)
	t.grantLocked()
	t.mu.Unlock()
	select {
	case <-own.granted:
		return true
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.removeLocked(own) {
		t.free += bytes
	}
	t.grantLocked()
	return false
}

func (t *turns) giveBack(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free += bytes
	t.grantLocked()
}

func (t *turns) waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.queue)
}

func (t *turns) grantLocked() {
	for len(t.queue) > 0 {
		next := t.queue[0]
		switch t.granted % 3 {
		case 1:
			next = slices.MaxFunc(t.queue, func(a, b *turn) int { return cmp.Compare(a.readBytes, b.readBytes) })
		case 2:
			next = slices.MaxFunc(t.queue, func(a, b *turn) int { return cmp.Compare(a.opened, b.opened) })
		}
		if next.bytes > t.free {
			return
		}
		t.removeLocked(next)
		t.free -= next.bytes
		t.granted++
		close(next.granted)
	}
}

func (t *turns) removeLocked(own *turn) (found bool) {
	i := slices.Index(t.queue, own)
	if i >= 0 {
		t.queue = slices.Delete(t.queue, i, i+1)
	}
	return i >= 0
}

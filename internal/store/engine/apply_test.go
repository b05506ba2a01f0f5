package engine

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheBacklogShrinksWhileAReadLooksThroughIt(t *testing.T) {
	var q backlog
	for _, key := range []string{"a", "b", "c"} {
		q.add(task{group: op{opSet, []byte(key), nil}.append(nil)})
	}
	seen := ""
	for o := range q.ops() {
		if !q.mu.TryLock() {
			t.Fatal("the read holds the lock that Pebble's goroutine needs")
		}
		q.mu.Unlock()
		for len(q.tasks) > 0 {
			q.finishFirst()
		}
		seen += string(o.key)
	}
	if seen != "abc" {
		t.Errorf("the read saw %q", seen)
	}
}

func TestWritesWaitForABurstUnlessSomebodyWaitsForThem(t *testing.T) {
	for name, tc := range map[string]struct {
		then func(e *Pebble)
		wait time.Duration
	}{
		"a small write": {func(e *Pebble) { e.backlog.add(task{group: []byte{1}}) }, burstDelay},
		"a large write": {func(e *Pebble) { e.backlog.add(task{group: make([]byte, burstBytes)}) }, 0},
		"a view":        {func(e *Pebble) { e.View() }, 0},
		"a drain":       {func(e *Pebble) { go e.backlog.drain() }, 0},
		"the end":       {func(e *Pebble) { e.backlog.close() }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := new(Pebble)
			q := &e.backlog
			q.grew.L, q.ebbed.L = &q.mu, &q.mu
			for burst := range 2 {
				began := time.Now()
				q.add(task{group: []byte{1}})
				tc.then(e)
				if _, ok := q.first(); !ok || time.Since(began) != tc.wait {
					t.Errorf("after %s, burst %d began after %s, want %s", name, burst, time.Since(began), tc.wait)
				}
				for len(q.tasks) > 0 {
					q.finishFirst()
				}
			}
		})
	}
}

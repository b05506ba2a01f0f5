package engine

import "testing"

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

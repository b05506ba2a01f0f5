package cursor

import (
	"runtime"
	"testing"
)

func TestCrowdHoldsBackNeitherAnOlderReaderNorANewerOne(t *testing.T) {
	var memory turns
	served := make(chan standing)
	ask := func(who standing) {
		before := memory.waiting()
		go func() {
			if memory.take(t.Context(), 1, who) {
				served <- who
			}
		}()
		for memory.waiting() == before {
			runtime.Gosched()
		}
	}
	for i := range int64(1000) {
		ask(standing{opened: 1 + i})
	}
	older, newer := standing{readBytes: 1 << 20}, standing{opened: 1001}
	ask(older)
	ask(newer)
	turns := map[standing]int{}
	for range 30 {
		memory.giveBack(1)
		who := <-served
		turns[who]++
		ask(who)
	}
	if turns[older] != 10 || turns[newer] != 10 || len(turns) != 12 {
		t.Errorf("30 turns went to %v", turns)
	}
}

package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestRepliesForAHotKeyGoOutInOrderAtASteadyPace(t *testing.T) {
	var h HotKeys
	var sent []int
	for i := range 5 * repliesPerTick {
		h.Reply([]byte("hot"), func() { sent = append(sent, i) })
	}
	cold := false
	h.Reply([]byte("cold"), func() { cold = true })
	if len(sent) != repliesPerTick || !cold {
		t.Fatalf("%d went at once, and another key's did: %v", len(sent), cold)
	}
	h.Tick(tickInterval)
	h.Freed([]byte("cold"))
	h.Freed([]byte("hot"))
	if len(sent) != 2*repliesPerTick+1 || !slices.IsSorted(sent) {
		t.Fatalf("after a tick and a release, %v have gone", sent)
	}
	if got := h.Hottest(); got != (HotKey{"hot", 5 * repliesPerTick}) {
		t.Fatalf("the hottest is %+v", got)
	}
}

func TestWhatIsHeldIsBoundedInNumberAndTime(t *testing.T) {
	var h HotKeys
	unsent := 0
	reply := func(key string) {
		unsent++
		h.Reply([]byte(key), func() { unsent-- })
	}
	for range 2 * maxHeld {
		reply("hot")
	}
	for i := range 2 * maxKeys {
		reply(fmt.Sprint(i))
	}
	if unsent != maxHeld || len(h.keys) != maxKeys {
		t.Fatalf("%d replies are held, and %d keys counted", unsent, len(h.keys))
	}
	for now := time.Duration(0); now <= maxHold+3*hotKeyWindow; now += tickInterval {
		h.Tick(now)
		if now >= maxHold && unsent != 0 {
			t.Fatalf("%d are held after %s", unsent, now)
		}
	}
	if h.held != 0 || len(h.keys)+len(h.holding) > 0 || h.Hottest() != (HotKey{}) {
		t.Fatalf("it still has %+v", h)
	}
}

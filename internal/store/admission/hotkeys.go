package admission

import (
	"slices"
	"time"
)

const (
	// repliesPerTick is how many fruitless requests are answered for one key in a tick.
	repliesPerTick = 8
	// A reply is held for at most maxHold, and only while fewer than maxHeld are.
	maxHold = 1500 * time.Millisecond
	maxHeld = 1 << 14
	// Keys are counted in windows, and at most maxKeys in each. A hot one is early enough.
	hotKeyWindow = time.Second
	maxKeys      = 1024
)

// HotKeys slows down the clients that keep losing on one key.
//
// Only one writer of a key can win at a time. If a thousand of them are each told at once
// that they have lost, they all come again at once, and each try writes and rolls back
// locks on their other keys. Together they would cost more than the cluster can carry. So
// the replies for one key go out at a steady pace. Clients that wait for their replies then
// try no more often than that, however many they are and however soon they retry.
//
// The zero value is ready to use.
type HotKeys struct {
	keys    map[string]*hotKey
	holding []*hotKey // Those with replies held.
	held    int

	now, windowEnd time.Duration
	hottest        HotKey
}

// A HotKey is a key, and how many replies a second it had in the last window.
type HotKey struct {
	Key       string
	PerSecond int
}

type hotKey struct {
	key     string
	count   int // In this window.
	sent    int // In the tick at sentAt.
	sentAt  time.Duration
	replies fifo[func()]
}

// Reply calls reply now, or later if key has had many lately.
func (h *HotKeys) Reply(key []byte, reply func()) {
	k := h.keys[string(key)]
	if k == nil && len(h.keys) < maxKeys {
		if h.keys == nil {
			h.keys = map[string]*hotKey{}
		}
		k = &hotKey{key: string(key)}
		h.keys[k.key] = k
	}
	if k == nil {
		reply()
		return
	}
	k.count++
	if len(k.replies) == 0 && h.mayReply(k) || h.held >= maxHeld {
		reply()
		return
	}
	if !slices.Contains(h.holding, k) {
		h.holding = append(h.holding, k)
	}
	k.replies = append(k.replies, waiting[func()]{request: reply, since: h.now})
	h.held++
}

func (h *HotKeys) mayReply(k *hotKey) bool {
	if k.sentAt != h.now {
		k.sent, k.sentAt = 0, h.now
	}
	k.sent++
	return k.sent <= repliesPerTick
}

// Freed says that key's lock has been released. The next winner must have begun after that
// commit, so one loser is sent to begin again now rather than at the next tick.
func (h *HotKeys) Freed(key []byte) {
	if h.held == 0 {
		return
	}
	if k := h.keys[string(key)]; k != nil && len(k.replies) > 0 {
		h.held--
		k.replies.pop()()
	}
}

// Tick sends the replies whose turn has come.
func (h *HotKeys) Tick(now time.Duration) {
	h.now = now
	h.holding = slices.DeleteFunc(h.holding, func(k *hotKey) bool {
		for len(k.replies) > 0 && (now-k.replies[0].since >= maxHold || h.mayReply(k)) {
			h.held--
			k.replies.pop()()
		}
		return len(k.replies) == 0
	})
	if now < h.windowEnd {
		return
	}
	h.windowEnd, h.hottest = now+hotKeyWindow, HotKey{}
	for key, k := range h.keys {
		if k.count > h.hottest.PerSecond || k.count == h.hottest.PerSecond && key < h.hottest.Key {
			h.hottest = HotKey{key, k.count}
		}
		k.count = 0
		if len(k.replies) == 0 {
			delete(h.keys, key)
		}
	}
}

// Hottest returns the key that had the most replies in the last second.
func (h *HotKeys) Hottest() HotKey { return h.hottest }

package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/clock"
)

// base is the little that every part shares: the settings, the time, the counters and the way out.
type base struct {
	env    Env
	limits Limits
	clock  clock.Clock
	counts Counts
	fifth  func() bool // See Config.Fifth.
	// ended says that the store's disk is an old one, so it must say and sync nothing more.
	ended bool
}

// must ends the process if the engine, or an entry in it, cannot be read.
func (b *base) must(err error) {
	if err != nil {
		b.env.Fatal(err)
	}
}

// stopAsOldDisk ends the store, whose disk a peer has shown to be an old one. It may be called in the middle of a turn.
func (b *base) stopAsOldDisk(peer uint64) {
	b.ended = true
	b.env.Behind(peer)
}

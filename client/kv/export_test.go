package kv

import (
	"context"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/internal/window"
)

// ShutGate makes each Begin of TiKV's client wait, until reopen.
func ShutGate(db *txnkv.Client) (reopen func()) {
	g := db.GetPDClient().(*tikv.CodecPDClient).Client.(control).gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limit, g.pacing = 0, true
	return g.pace
}

// Detour has the commit call reach each store at another address.
func (db *DB) Detour(to func(address string) string) { db.parts.Detour(to) }

// FillWindows takes all the places that are free. They lapse after a second or more.
func (db *DB) FillWindows() {
	for _, w := range []*window.Window{db.commits, db.reads} {
		for err := error(nil); err == nil; {
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
			_, err = w.Enter(ctx)
			cancel()
		}
	}
}

// SetSetbackTime says for how long attempts may be dropped before the transaction turns to two phases.
func (db *DB) SetSetbackTime(d time.Duration) { db.setbackTime = d }

package kv

import (
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
)

// ShutGate makes each Begin of TiKV's client wait, until reopen.
func ShutGate(db *txnkv.Client) (reopen func()) {
	g := db.GetPDClient().(*tikv.CodecPDClient).Client.(control).gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limit, g.pacing = 0, true
	return g.pace
}

// SendPartsThroughTiKV treats all stores as if they lacked the commit call, so that a test can tamper with parts and reads.
func (db *DB) SendPartsThroughTiKV() { db.parts.OnlyFallBack() }

// SetSetbackTime says for how long attempts may be dropped before the transaction turns to two phases.
func (db *DB) SetSetbackTime(d time.Duration) { db.setbackTime = d }

package kv

// ShutGate makes every call that needs a place wait, until reopen.
func (db *DB) ShutGate() (reopen func()) {
	g := db.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limit, g.pacing = 0, true
	return g.pace
}

package replica

// BeginSync starts the sync that Flush would, and reports whether it has started one. A caller that then waits for [Host.Synced]
// before it flushes has the turn's frames acknowledge the turn's own entries.
func (h *Host) BeginSync() bool {
	if h.ended || h.storage.syncing {
		return false
	}
	h.storage.sync()
	return h.storage.syncing
}

// Syncing reports whether a sync is under way.
func (h *Host) Syncing() bool { return h.storage.syncing }

package adminapi

import "github.com/rangefeed/rangefeed/internal/timestamp"

// Imports is the reply to POST /v1/imports.
type Imports struct {
	Files []ImportedFile `json:"files"`
	// UnknownAfter, if present, says that imports which began above it may be missing.
	UnknownAfter *timestamp.TS `json:"unknown_after,omitempty"`
}

// An ImportedFile is one that an import has begun to write.
type ImportedFile struct {
	// Mark is the least XXH64 of its keys.
	Mark uint64 `json:"mark,string"`
	// Began is below every commit of its first import.
	Began timestamp.TS `json:"began"`
}

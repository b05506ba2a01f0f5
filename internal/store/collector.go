package store

import (
	"os"
	"runtime"
)

// ballastBytes makes Go's collector run as if the heap were this much larger.
// The pages are never touched, so they take no memory themselves.
const ballastBytes = 64 << 20

var ballast []byte

// PaceCollector suits Go's garbage collector to a store, unless GOGC is set. A
// store's heap is small but turns over fast, and by default would be collected
// dozens of times a second.
func PaceCollector() {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
		runtime.KeepAlive(ballast)
	}
}

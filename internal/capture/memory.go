package capture

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// programBytes is resident without the Go runtime counting it: the parts of
	// the binary that capture runs.
	programBytes = 48 << 20
	// The runtime's limit is soft, so one part in marginShare is held back.
	marginShare = 8
	// Nearly all of capture's garbage is blocks with no pointers. A heap that is
	// mostly small would otherwise be collected dozens of times a second.
	gcPercent = 400
)

// LimitMemory has the garbage collector keep the whole process within budget
// bytes. GOMEMLIMIT and GOGC in the environment take precedence.
func LimitMemory(budget int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(budget-budget/marginShare-programBytes, budget/2))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// memoryInUse returns what the runtime has taken from the system and kept.
func memoryInUse() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

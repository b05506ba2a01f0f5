package tables

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// It counts the processor's time, which a busy machine does not stretch.
func TestADeepFieldIsHashedAboutAsQuicklyAsAFlatOne(t *testing.T) {
	used := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano())
	}
	cost := func(levels int) time.Duration {
		field := strings.Repeat("[", levels) + `"` + strings.Repeat("x", 2<<20) + `"` + strings.Repeat("]", levels)
		began := used()
		if string(appendCanonical(nil, []byte(field))) != field {
			t.Fatalf("a field of %d levels has been changed", levels)
		}
		return used() - began
	}
	if flat, deep := cost(1), cost(9000); deep > 20*flat+2*time.Second {
		t.Errorf("a deep field takes %s, and a flat one %s", deep, flat)
	}
}

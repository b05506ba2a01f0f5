package knownbug

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/note"
)

func TestAMarkedTestRunsInFullAndItsFailureIsBorne(t *testing.T) {
	const traceDir = "RANGEFEED_TEST_TRACE"
	if os.Getenv(unmarked) == "fail" && os.Getenv(traceDir) == "" {
		return // The marks are off for the whole suite.
	}
	t.Run("an error (of any name)", func(t *testing.T) {
		if os.Getenv(traceDir) == "" {
			t.Setenv(traceDir, t.TempDir())
		}
		trace := filepath.Join(os.Getenv(traceDir), "ran")
		if Expected(t, "An example", "the bug") {
			if _, err := os.Stat(trace); err != nil {
				t.Errorf("the test's body did not run: %v", err)
			}
			return
		}
		if err := os.WriteFile(trace, nil, 0o600); err != nil {
			t.Error(err)
		}
		note.Printf(t, "a node said:\nnode.go:1: no failure")
		t.Fatal("the bug")
	})
}

func TestOnlyTheStatedSymptomIsBorne(t *testing.T) {
	for out, want := range map[string]bool{
		"    a_test.go:1: the bug\n":                                 true,
		"    a_test.go:1: the bug\n        panic: in a node's log":   true,
		"    a_test.go:1: the cluster did not start\n":               false,
		"    a_test.go:1: the bug\npanic: nil pointer\n":             false,
		"    a_test.go:1: the bug\n    a_test.go:2: a lost commit\n": false,
		"    a_test.go:1: a lost commit\n    note: the bug\n":        false,
		"    a_test.go:1: it said:\n        \n        the bug\n":     true,
		"    note: the bug\n":                                        false,
		"panic: the bug\n":                                           false,
	} {
		if got := shows([]byte(out), "the bug"); got != want {
			t.Errorf("%q: got %v, want %v", out, got, want)
		}
	}
}

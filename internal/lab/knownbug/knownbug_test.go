package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMarkedTestRunsInFullAndItsFailureIsBorne(t *testing.T) {
	const traceDir = "RANGEFEED_TEST_TRACE"
	if os.Getenv(unmarked) == "fail" && os.Getenv(traceDir) == "" {
		return // The marks are off for the whole suite.
	}
	for name, fail := range map[string]func(*testing.T){
		"an error (of any name)": func(t *testing.T) { t.Fatal("the bug") },
		"a panic":                func(*testing.T) { panic("the bug") },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(traceDir) == "" {
				t.Setenv(traceDir, t.TempDir())
			}
			trace := filepath.Join(os.Getenv(traceDir), "ran")
			if Expected(t, "An example") {
				if _, err := os.Stat(trace); err != nil {
					t.Errorf("the test's body did not run: %v", err)
				}
				return
			}
			if err := os.WriteFile(trace, nil, 0o600); err != nil {
				t.Error(err)
			}
			fail(t)
		})
	}
}

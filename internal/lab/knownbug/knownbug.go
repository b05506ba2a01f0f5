// Package knownbug marks a test that shows a bug which is still open.
//
// A marked test is never skipped. It runs in full, in a process of its own, and may fail
// only with the symptom that its mark names. docs/known-issues.md lists
// each such bug, and the mark goes with the fix.
//
// With RANGEFEED_KNOWN_BUGS=fail, the marks have no effect, and the tests fail.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	unmarked = "RANGEFEED_KNOWN_BUGS"

	// maxRun ends a marked test that hangs, well before the suite's own limit.
	maxRun = 15 * time.Minute

	maxShownBytes = 2 << 10
)

// Expected runs the calling test as an expected failure, and reports whether it
// has done so. The caller then returns:
//
//	if knownbug.Expected(t, "The title of the known issue", "a pattern of its failure") {
//		return
//	}
//
// Every failure must match the symptom. Any other, or a panic, fails the suite, so that
// one bug cannot hide another. A message of t.Log counts as a failure: use package note.
// A marked test that passes is accepted, because many of these bugs are races, or depend on the machine.
func Expected(t *testing.T, issue, symptom string) (ran bool) {
	t.Helper()
	if os.Getenv(unmarked) == "fail" {
		return false
	}
	limit := maxRun
	if deadline, ok := t.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+only(t.Name()), "-test.timeout="+limit.String())
	cmd.Env = append(os.Environ(), unmarked+"=fail")
	cmd.WaitDelay = time.Second
	out, err := cmd.CombinedOutput()
	var failed *exec.ExitError
	switch {
	case !bytes.Contains(out, []byte("=== RUN   "+t.Name()+"\n")):
		t.Errorf("the test of the known issue %q did not run: %v\n%s", issue, err, out)
	case errors.As(err, &failed) && !shows(out, symptom):
		t.Errorf("the test of the known issue %q must fail with %q, and without a panic:\n%s", issue, symptom, out)
	case failed != nil:
		t.Logf("failed as expected, by the known issue %q:\n%s", issue, out[:min(len(out), maxShownBytes)])
	default:
		t.Logf("the known issue %q did not show in this run", issue)
	}
	return true
}

var (
	crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
	// A failure begins with its file and line, and its further lines are indented more.
	failure = regexp.MustCompile(`(?m)^ {4}\S+:\d+: .*(\n {8}.*)*`)
)

// shows reports whether each failure in a test's output has the symptom, and the test itself has not crashed.
func shows(out []byte, symptom string) bool {
	failures, expected := failure.FindAll(out, -1), regexp.MustCompile(symptom)
	return len(failures) > 0 && len(slices.DeleteFunc(failures, expected.Match)) == 0 && !crash.Match(out)
}

// Excuse reports a failure that a known issue explains, for a test that also checks what the issue
// does not excuse, and so cannot be marked as a whole. With no issue, the test fails.
func Excuse(t testing.TB, issue, failure string) {
	t.Helper()
	if issue == "" || os.Getenv(unmarked) == "fail" {
		t.Error(failure)
		return
	}
	t.Logf("failed as expected, by the known issue %q:\n%s", issue, failure[:min(len(failure), maxShownBytes)])
}

// only returns the pattern that selects the named test and nothing beside it.
func only(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}

package rangefeed_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A panic runs the deferred calls before it ends the process. One that waits for
// goroutines which nobody has told to stop leaves the node half alive, and silent about it.
func TestADeferredWaitIsFollowedByADeferredCancel(t *testing.T) {
	wait := regexp.MustCompile(`defer \w+\.Wait\(\)\n(.*\n){3}`)
	var checked int
	err := filepath.WalkDir("internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") || within(filepath.ToSlash(file), "internal/lab") {
			return err
		}
		source, err := os.ReadFile(file)
		for _, lines := range wait.FindAllString(string(source), -1) {
			if checked++; !strings.Contains(lines, "defer cancel(") {
				t.Errorf("%s: a panic would hang here; defer a cancel too, or wait without defer:\n%s", file, lines)
			}
		}
		return err
	})
	if err != nil || checked == 0 {
		t.Fatalf("checked %d waits: %v", checked, err)
	}
}

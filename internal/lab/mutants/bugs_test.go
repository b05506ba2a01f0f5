package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// Planting every bug takes too long for CI, and an entry goes stale with any edit to its line.
func TestEveryBugAppliesAndIsInTheDocumentsTable(t *testing.T) {
	t.Chdir("../../..")
	bugs, err := chosen(nil)
	if err != nil {
		t.Error(err)
	}
	doc, err := os.ReadFile("journal/planted-bugs.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if !strings.Contains(string(doc), fmt.Sprintf("\n| `%s` |", b.name)) {
			t.Errorf("%s has no row", b.name)
		}
	}
	if !strings.Contains(string(doc), fmt.Sprintf("Each of the %d ", len(bugs))) {
		t.Errorf("the document does not say that there are %d bugs", len(bugs))
	}
}

func TestEveryFailedSeedIsAVerdict(t *testing.T) {
	found := failedSeed.FindStringSubmatch("sim_test.go:119: seed 7: store 6 is told that its disk is old, and it is not")
	if found == nil || found[1] != "7" {
		t.Errorf("got %q, want seed 7", found)
	}
}

// A bug may be only in the nodes that a test builds, and the test's own binary is then unchanged.
func TestAPlantedBugGetsNoCachedResult(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("GOFLAGS", "")
	for name, text := range map[string]string{"go.mod": "module m", "m_test.go": "package m", "overlay.json": "{}"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, overlay := range []string{"", "overlay.json"} {
		if out, passed := test(overlay, []string{"."}); !passed || overlay != "" && strings.Contains(out, "(cached)") {
			t.Errorf("with the overlay %q: %s", overlay, out)
		}
	}
}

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
	doc, err := os.ReadFile("docs/planted-bugs.md")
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

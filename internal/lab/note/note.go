// Package note writes to a test's output what is no failure.
//
// Go prints t.Log and t.Error alike, with a file and a line. A note has neither,
// so that package knownbug can count a test's failures.
package note

import (
	"fmt"
	"strings"
	"testing"
)

// Printf is t.Logf without the file and the line.
func Printf(t testing.TB, format string, args ...any) {
	text := strings.TrimSuffix(fmt.Sprintf(format, args...), "\n")
	fmt.Fprintln(t.Output(), "note:", strings.ReplaceAll(text, "\n", "\n    "))
}

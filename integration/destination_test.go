//go:build integration

package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

// TestDestination produces by hand the interleavings that a running sink meets only by luck.
func TestDestination(t *testing.T) {
	t.Parallel()
	for kind, start := range systems {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			t.Run("LateWriteOfAnIsolatedCopyDoesNotOverwriteItsSuccessors", func(t *testing.T) { lateWrite(t, s) })
			t.Run("AnyKeyArrivesExactly", func(t *testing.T) { anyKey(t, s) })
		})
	}
}

func lateWrite(t *testing.T, s system) {
	stale := takeOver(t, s.destination(t, "late"), "stale")
	must(t, stale.apply(10, put(10, "kept", `{"n":1}`), put(10, "gone", `{"n":1}`)))
	// Enough to be passed on, so that the stale copy holds locks or an open transaction.
	var sent []client.Change
	want := map[string]string{"kept": `{"n":3}`}
	for i := range 25_000 {
		sent = append(sent, put(15, fmt.Sprint("many/", i), `{}`))
		want[fmt.Sprint("many/", i)] = `{}`
	}
	must(t, stale.Write(t.Context(), sent))

	held := []client.Change{put(20, "gone", `{"n":2}`), put(20, "kept", `{"n":2}`)}
	successor := takeOver(t, s.destination(t, "late"), "successor")
	if got := successor.progress.Checkpoint; got != 10 {
		t.Fatalf("the successor resumes from %s, want 10", got)
	}
	must(t, successor.Write(t.Context(), sent), successor.Write(t.Context(), held))
	must(t, successor.apply(30, del(30, "gone"), put(30, "kept", `{"n":3}`)))

	if stale.apply(20, held...) == nil {
		t.Error("the stale copy could commit")
	}
	must(t, successor.apply(40))
	got := s.read(t, "late")
	sameRows(t, got.rows, want)
	if want := uint64(len(sent) + 6); got.log != nil && got.log.Count != want {
		t.Errorf("the log has %d changes, want %d", got.log.Count, want)
	}
	if got := takeOver(t, s.destination(t, "late"), "third").progress.Checkpoint; got != 40 {
		t.Errorf("the stored checkpoint is %s, want 40", got)
	}
}

func anyKey(t *testing.T, s system) {
	var changes []client.Change
	want := map[string]string{}
	for i, key := range []string{
		"\x00", `\x00`, "\xff\xfe", "a\"b\\c\nd", "é/ü ?#%", "~progress:byhand.0", "progress", "..", strings.Repeat("long", 1024),
	} {
		value := fmt.Sprintf(`{"n":%d,"text":"\"é\\"}`, i)
		changes, want[key] = append(changes, put(10, key, value)), value
	}
	h := takeOver(t, s.destination(t, "keys"), "only")
	must(t, h.apply(10, changes...), h.apply(20, del(20, "never written")))
	sameRows(t, s.read(t, "keys").rows, want)
}

//go:build integration

package integration

import (
	"errors"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A closed index keeps the new one from taking over its aliases. It need not keep the new one from being written.
func TestOpenSearchSinkDoesNotKeepReconnectingWhileTheIndexToReplaceIsClosed(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "An OpenSearch sink with `--replace` keeps reconnecting while the old index is closed", "it keeps reconnecting") {
		return
	}
	o, l := startOpenSearch(t), startLab(t)
	run := func(index string, flags ...string) *process {
		return l.startSink(t, o, index, append(flags, "--prefix", "shut/", "--until", l.now(t).String())...)
	}
	must(t, l.commit(t.Context(), numbered("shut/", 0, 5, 10)))
	run("shut").expectExit(t, 0, "")
	must(t, o.call("POST", "/shut-storage/_close", nil, nil))

	next := run("shut_v2", "--replace", "shut")
	eventually(t, "the sink ends, or has failed three times", func() error {
		if next.running() && strings.Count(next.output(), "take over the aliases") < 3 {
			return errors.New(next.lastWords())
		}
		return nil
	})
	if next.running() {
		t.Errorf("it keeps reconnecting:\n%s", next.lastWords())
	}
}

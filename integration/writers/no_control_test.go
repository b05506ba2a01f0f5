//go:build integration

package writers

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAWriteThatGetsNoTimestampIsAborted(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	writers := l.writers(5)
	for _, do := range writers {
		await(t, "a first write commits", func() bool {
			told, err := do("write", "a=1", "")
			return err == nil && !strings.HasPrefix(told, "aborted")
		})
	}
	for _, n := range l.Controls {
		n.Kill()
	}
	for name, do := range writers {
		if told, err := do("write", "a=2", ""); !strings.HasPrefix(told, "aborted") {
			t.Errorf("%s was told %q: %v", name, told, err)
		}
	}
}

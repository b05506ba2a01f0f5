package conformance

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestOldStoresAreAcceptedThoughOneWasReplacedSinceTheBackup(t *testing.T) {
	t.Parallel()
	if !knownbug.Expected(t, "`--accept-old-stores` cannot bring back a range of a store that was replaced since the backup") {
		t.Run("one of three", testOldStoresAfterAReplacement)
	}
}

func testOldStoresAfterAReplacement(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	s.restart(s.Stores[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.commit("invoice/1", "lost")
	s.settles() // By then control has forgotten the replaced store's id.
	s.Stop()
	for _, n := range s.Stores {
		s.must(n.Restore(backup))
	}
	s.Controls[0].Args = append(s.Controls[0].Args, "--accept-old-stores", time.Now().Format(time.RFC3339))
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	s.must(errors.Join(s.Start(), s.WaitReady(ctx)))
}

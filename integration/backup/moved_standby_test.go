package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAMovedStandbyDeclaresALossOnlyIfItWasPromotedBefore(t *testing.T) {
	t.Parallel()
	p, copies := startPair(t, cluster.Config{}, t.TempDir()), t.TempDir()
	s := p.standby
	p.documented("sink backup")
	p.documented("backup").succeeds()
	follower := p.documented("standby")
	follower.awaitLine("following the log")
	p.documented("demote --to").succeeds()
	follower.kill()
	s.Stop()
	for _, n := range s.Nodes() {
		must(t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.Dir)))
	}
	// The copies are the latest directories the first time, and an old backup the second.
	for losses := range 2 {
		s.Stop()
		for _, n := range s.Nodes() {
			must(t, os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(copies, n.Name))))
		}
		must(t, s.Start())
		await(t, "the move", func() bool { return s.begin("restore", "--moved").Wait() == nil })
		s.begin("promote").succeeds()
		if status := s.awaitStatus("the promotion", func(status *client.ClusterStatus) bool { return status.ParentID != 0 }); len(status.Losses) != losses {
			t.Fatalf("the losses are %v, and should number %d", status.Losses, losses)
		}
	}
}

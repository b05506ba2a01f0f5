package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/node"
)

// copyFiles copies the directories of stopped nodes file by file, which they notice.
func (s site) copyFiles(nodes ...*cluster.Node) (putBack func(*cluster.Node) error) {
	dir := s.TempDir()
	for _, n := range nodes {
		s.must(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.Dir)))
	}
	return func(n *cluster.Node) error {
		return errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(filepath.Join(dir, n.Name))))
	}
}

// startCopies stops the cluster, starts it with some directories put back, and requires that control asks what they are.
func (s site) startCopies(putBack func(*cluster.Node) error, nodes []*cluster.Node) {
	s.Helper()
	each(s.Nodes(), (*cluster.Node).Kill)
	for _, n := range nodes {
		s.must(putBack(n))
	}
	s.must(s.Start())
	for _, address := range s.ControlAddrs() {
		s.says("rangefeed restore --copied", "status", "--control", address)
		s.eventually("any control node can confirm the clock, as an old backup needs", func() bool {
			return s.admin(address).ConfirmClock(s.context(), time.Now()) == nil
		})
	}
}

func (s site) says(words string, args ...string) {
	s.Helper()
	s.eventually(fmt.Sprintf("%v says %q", args, words), func() bool {
		out, _ := s.command(args...).CombinedOutput()
		return strings.Contains(string(out), words)
	})
}

// decide runs a verb that decides on copies, and waits until the cluster is ready.
func (s *site) decide(args ...string) (result client.Restore) {
	s.Helper()
	s.must(json.Unmarshal(s.rangefeed(0, append(args, "--json")...), &result))
	s.restart(nil, intact)
	return result
}

func (s site) fullStatus() *client.ClusterStatus {
	s.Helper()
	status, err := s.admin(s.ControlAddrs()...).Status(s.context())
	s.must(err)
	return status
}

func TestCopiedDirectoriesServeOnlyUnderANewIDThatKeepsTheParentsPositions(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	original, saved := s.fullStatus().ClusterID, slices.Concat(s.Controls, s.Stores)
	s.rangefeed(1, "restore", "--copied")
	kept := s.feed("").position(s.commit("invoice/1", "a"))
	s.Stop()
	putBack := s.copyFiles(saved...)
	s.restart(nil, intact)
	lost := s.feed("").position(s.commit("invoice/1", "b"))

	s.startCopies(putBack, saved)
	// Neither a restart nor empty directories, one after another, make the copies pass for originals.
	for i := range 2 {
		s.startCopies(func(n *cluster.Node) error { return os.RemoveAll(n.Dir) }, s.Controls[i:i+1])
	}
	restored := s.decide("restore", "--copied")
	if restored.ClusterID == original || restored.ParentID != original || len(restored.Losses) != 1 || restored.Losses[0].Until < client.Timestamp(lost.TS) {
		t.Fatalf("cluster %d was restored as %+v, and had committed at %d", original, restored, lost.TS)
	}
	if again := s.decide("restore", "--copied"); again.ClusterID != restored.ClusterID {
		t.Fatalf("a repeat of the command made cluster %d into %d", restored.ClusterID, again.ClusterID)
	}
	for range 2 {
		s.holds("invoice/1", "a")
		s.accepts(kept, "")
		s.refuses(lost, "")
		s.call(s.capture, `POST /v1/consumers/c/ack {"ts":"%d","history":%q}`, lost.TS, lost.History).is(409)
		s.call(s.capture, `POST /v1/consumers/c/ack {"ts":"%d","history":%q}`, kept.TS, kept.History).is(200)
		s.restart(s.Nodes(), intact)
	}
	s.says("already been restored", "restore", "--copied")
	if status := s.fullStatus(); status.ClusterID != restored.ClusterID || status.ParentID != original {
		t.Fatalf("after restarts it is cluster %d, with parent %d", status.ClusterID, status.ParentID)
	}
}

func TestNoClientTakesARestoredCopyAtTheSameAddressesForItsCluster(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	reader, err := client.New(client.Config{Addresses: s.CaptureAddrs()})
	s.must(err)
	defer reader.Close()
	_, err = reader.Read(s.context(), client.Options{})
	s.must(err)
	s.commit("invoice/1", "a")
	writer := s.db
	open, err := writer.Begin()
	s.must(errors.Join(err, open.Set([]byte("invoice/1"), []byte("b"))))
	s.Stop()
	s.startCopies(s.copyFiles(s.Nodes()...), s.Nodes())
	s.decide("restore", "--copied")

	soon := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	if _, err := writer.GetTimestamp(soon()); err == nil {
		t.Error("a writer of the original began a transaction in the copy")
	}
	if open.Commit(soon()) == nil {
		t.Error("the copy acknowledged a commit to a writer of the original")
	}
	if _, err := reader.Now(s.context()); !errors.As(err, new(*client.DataLostError)) {
		t.Errorf("a reader of the original got %v", err)
	}
	s.holds("invoice/1", "a")
}

func TestAStoreThatARestoreHasMissedNeitherJoinsNorStopsTheCopy(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	putBack, missed := s.copyFiles(s.Nodes()...), s.Stores[0]
	s.restart(nil, intact)
	s.commit("invoice/1", "b")
	s.startCopies(putBack, slices.Concat(s.Controls, s.Stores[1:]))
	s.rangefeed(0, "restore", "--copied")
	s.exitsWith(missed, "use an empty directory")
	// The restore has declared its loss, so the other copies do not wait for the store that is now lost.
	s.restart([]*cluster.Node{missed}, func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.holds("invoice/1", "a")
}

func TestNoDirectoryOfTheParentUndoesARestore(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	s.commit("invoice/1", "due")
	s.Stop()
	backup := s.copyFiles(s.Nodes()...)
	s.restart(nil, intact)
	// The parent has had more elections and ticks than the restored cluster will have, so its disk would win a comparison of those.
	for _, n := range slices.Repeat(s.Controls, 2) {
		s.restart([]*cluster.Node{n}, intact)
	}
	lost := s.feed("").position(s.commit("invoice/1", "lost"))
	for range 3 {
		s.settles()
	}
	s.Stop()
	parent := s.backUp()
	s.startCopies(backup, s.Nodes())
	id := s.decide("restore", "--copied").ClusterID
	own := s.feed("").position(s.commit("invoice/1", "paid"))
	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, own.TS).is(200)
	s.settles()

	s.restart(s.Controls[:1], from(parent))
	s.Stores[0].Kill()
	s.must(errors.Join(s.Stores[0].Restore(parent), s.Start()))
	s.exitsWith(s.Stores[0], "use an empty directory")
	s.must(os.RemoveAll(s.Stores[0].Dir))
	s.restart(s.Nodes(), intact)
	for _, address := range s.ControlAddrs() {
		s.says(fmt.Sprint(id), "status", "--json", "--control", address)
		s.says("billing", "status", "--json", "--control", address)
	}
	s.holds("invoice/1", "paid")
	s.accepts(own, "")
	s.refuses(lost, "")

	// All of the parent's directories together do undo it, and the capture node follows.
	s.restart(slices.Concat(s.Controls, s.Stores), from(parent))
	s.accepts(lost, "")
	s.refuses(own, "")
}

func TestARunningCaptureNodeFollowsARestoreButARunningStoreDoesNot(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	open, missed := s.feed(""), s.Stores[0]
	open.past(s.commit("invoice/1", "a")[0].TS)
	saved := slices.Concat(s.Stores[1:], s.Controls)
	each(saved, (*cluster.Node).Kill)
	each(saved, func(n *cluster.Node) { s.must(s.copyFiles(n)(n)) })
	s.must(s.Start())
	s.rangefeed(0, "restore", "--copied")
	s.eventually("the store says why it stays away", func() bool { return strings.Contains(missed.LogTail(), "restore this node too") })
	s.restart([]*cluster.Node{missed}, intact)
	if e := open.await("error"); e.Code != "data_lost" {
		t.Errorf("a feed of the original ended with %+v", e)
	}
	feed, changes := s.feed(""), s.commit("invoice/2", "b")
	s.same(feed.past(changes[0].TS), changes)
}

func TestDirectoriesMoveToOtherDisksUnderTheSameID(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	id, first := s.fullStatus().ClusterID, s.commit("invoice/1", "a")
	for _, n := range s.Nodes() {
		n.Stop()
		s.restart([]*cluster.Node{n}, s.copyFiles(n))
		s.must(n.WaitHealthy(s.context()))
		s.eventually(n.Name+" counts as an original", func() bool {
			_, err := os.Stat(filepath.Join(n.Dir, node.CopiedFile))
			return errors.Is(err, os.ErrNotExist)
		})
	}
	s.Stop()
	together := slices.Concat(s.Controls, s.Captures, s.Stores[:1])
	s.startCopies(s.copyFiles(together...), together)
	if moved := s.decide("restore", "--moved"); moved.ClusterID != id || len(s.fullStatus().Losses) > 0 {
		t.Fatalf("cluster %d has become %+v", id, moved)
	}
	second := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(second[0].TS), first, second)
}

func TestStoresThatHaveAgreedWithAMovedControlCanBeMovedAtOnce(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	control := s.Controls[0]
	control.Stop()
	s.must(errors.Join(s.copyFiles(control)(control), control.Start()))
	s.decide("restore", "--moved")
	s.eventually("every store is up", func() bool {
		return !slices.ContainsFunc(s.fullStatus().Stores, func(store adminapi.Store) bool { return !store.Up })
	})
	each(s.Stores, (*cluster.Node).Kill)
	s.restart(s.Stores, s.copyFiles(s.Stores...))
	if losses := s.fullStatus().Losses; len(losses) > 0 {
		t.Errorf("the losses are %v", losses)
	}
}

func TestABackupThatIsCalledMovedHidesNoGap(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	id, kept := s.fullStatus().ClusterID, s.feed("").position(s.commit("invoice/1", "a"))
	s.Stop()
	putBack := s.copyFiles(s.Nodes()...)
	s.restart(nil, intact)
	lost := s.feed("").position(s.commit("invoice/2", "b"))
	s.startCopies(putBack, s.Nodes())
	s.decide("restore", "--moved")
	status := s.fullStatus()
	if status.ClusterID != id || len(status.Losses) != 1 {
		t.Fatalf("cluster %d has become %d, with the losses %v", id, status.ClusterID, status.Losses)
	}
	s.call(s.capture, "GET /v1/feed?from=%d&history=%s&until=%d", kept.TS, kept.History, lost.TS).names(409, status.Losses[0].ID)
	s.refuses(lost, s.acceptingLosses())
	s.vouchesForNoDestination(client.Timestamp(kept.TS))
	s.call(s.capture, "GET /v1/feed?consumer=search").is(409)
	third := s.commit("invoice/3", "c")
	s.same(s.feed("from=%d&history=%s&%s", kept.TS, kept.History, s.acceptingLosses()).past(third[0].TS), third)
}

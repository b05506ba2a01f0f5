package conformance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// settles waits until every store has saved that the present is settled.
func (s site) settles() {
	s.Helper()
	now := s.now()
	for _, n := range s.Stores {
		s.eventually("the present is settled", func() bool { return s.memoryOf(n).Settled > uint64(now) })
	}
}

func (s site) holds(key, value string) {
	s.Helper()
	if got := s.rangefeed(0, "kv", "get", key); strings.TrimSpace(string(got)) != value {
		s.Errorf("%s is %q, and %q was confirmed", key, got, value)
	}
}

// exitsWith starts a node, and requires that it gives up for a reason.
func (s site) exitsWith(n *cluster.Node, why string) {
	s.Helper()
	s.must(n.Start())
	s.eventually(n.Name+" is turned away", func() bool { return !n.Running() })
	if log := n.LogTail(); !strings.Contains(log, why) {
		s.Fatalf("the last words of %s were:\n%s", n.Name, log)
	}
}

// stopped waits until control says that it was set back.
func (s site) stopped() {
	s.Helper()
	s.eventually("control has stopped", func() bool { return strings.Contains(s.Controls[0].LogTail(), "disks were set back") })
}

// The history that is given up has had more elections, ticks and writes than the restored one.
func TestOneDiskFromBeforeARestoreChangesNothing(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	for _, n := range slices.Repeat(s.Controls, 2) {
		s.restart([]*cluster.Node{n}, intact)
	}
	lost := s.feed("").position(s.commit("invoice/2", "lost"))
	for range 3 {
		s.settles()
	}
	s.Stop()
	before := s.backUp()

	s.restart(s.Nodes(), from(backup))
	s.commit("invoice/2", "b")
	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, s.now()).is(200)
	s.settles()
	unchanged := func() {
		t.Helper()
		for _, n := range s.Controls {
			if got := decode[struct{ Consumers []any }](s.call(n.Addr(), "GET /v1/status")).Consumers; len(got) != 1 {
				t.Fatalf("%s has the consumers %v", n.Name, got)
			}
		}
		s.refuses(lost, "")
		s.holds("invoice/2", "b")
	}
	store := s.Stores[0]
	store.Stop()
	latest := t.TempDir()
	s.must(errors.Join(store.BackUp(latest), store.Restore(before)))
	s.exitsWith(store, "a history that control does not have")
	s.must(store.Restore(latest))
	s.restart(s.Controls[:1], from(before))
	unchanged()
	// What the returning disk remembered of its peers must not condemn them now.
	s.restart(s.Controls, intact)
	unchanged()
}

// That leaves the stores' data as it was, since their later files win, and sets back the file that says what they have heard.
func TestABackupThatIsUnpackedOverTheOldFilesIsRefused(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	backup, copied := s.backUpFrozen(), s.now()
	s.eventually("the copy is some seconds old", s.after(copied, 3*time.Second))
	s.place(`transfer {"key":"a"}`)
	s.commit("invoice/2", "b")
	s.Stop()
	s.must(s.Controls[0].Restore(backup))
	for _, n := range s.Stores {
		s.must(os.Remove(filepath.Join(n.Dir, uplink.MemoryFile)))
		if saved, err := os.ReadFile(filepath.Join(backup, n.Name, uplink.MemoryFile)); err == nil {
			s.must(os.WriteFile(filepath.Join(n.Dir, uplink.MemoryFile), saved, 0o600))
		}
	}
	s.must(s.Start())
	s.eventually("the mixture is refused", func() bool {
		return strings.Contains(s.Controls[0].LogTail(), "disks were set back") || strings.Contains(s.Stores[0].LogTail(), "a history that control does not have")
	})
	s.restart(s.Nodes(), from(backup))
	s.holds("invoice/1", "a")
}

// The client knows ranges that the restore loses. Their ids and versions then come again, with other bounds.
func TestAClientThatOutlivesARestoreScansEveryKey(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("b", "1", "k", "2", "x", "3")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	db := s.db
	scan := func() {
		t.Helper()
		txn, err := db.Begin()
		s.must(err)
		var keys string
		it, err := txn.Iter([]byte("a"), []byte("z"))
		for ; err == nil && it.Valid(); err = it.Next() {
			keys += string(it.Key())
		}
		if err != nil || keys != "bkx" {
			t.Fatalf("a scan gives %q, %v", keys, err)
		}
	}
	for _, at := range []string{"t", "e", ""} {
		if at != "" {
			s.rangefeed(0, "range", "split", at)
		}
		s.eventually("the client has found control", func() bool { _, err := db.Begin(); return err == nil })
		if scan(); at != "" {
			s.restart(s.Nodes(), from(backup))
		}
	}
}

// No one store can tell this from a setback of control, so an operator must.
func TestAnOperatorLiftsTheStopThatAStoreOfAGivenUpHistoryHasCaused(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	s.commit("invoice/1", "lost")
	s.settles()
	s.Stop()
	control, forgotten := s.Controls[0], s.Stores[0]
	for _, n := range s.Nodes() {
		if n != forgotten {
			s.must(n.Restore(backup))
		}
	}
	s.must(errors.Join(control.Start(), forgotten.Start()))
	s.stopped()
	givenUp := t.TempDir()
	forgotten.Stop()
	s.must(errors.Join(forgotten.BackUp(givenUp), forgotten.Restore(backup)))
	s.rebuildControl()
	forgotten.Stop()
	s.must(forgotten.Restore(givenUp))
	s.exitsWith(forgotten, "a history that control does not have")
	s.must(forgotten.Restore(backup))
	s.restart(nil, intact)
	s.holds("invoice/1", "a")
}

// The earlier disks have counted more writes than the restored ones, and lack what those have confirmed since.
func TestStoresDisksFromBeforeARestoreAreAdmittedOnlyOnAnOperatorsOrder(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	copies := s.backUpFrozen()
	for i := range 100 {
		s.commit("invoice/1", fmt.Sprint(i))
	}
	lost := s.feed("from=0").position(s.commit("invoice/1", "last"))
	s.settles()
	s.Stop()
	before := s.backUp()
	for _, n := range s.Stores {
		s.must(n.Restore(copies))
	}
	s.must(s.Start())
	for _, n := range s.Stores { // Each sets its data aside, and docs/copied-directories.md says how to put that back.
		s.must(n.WaitHealthy(s.context()))
		n.Stop()
		data := filepath.Join(n.Dir, "data")
		retired, err := filepath.Glob(filepath.Join(n.Dir, "retired", "*", "data"))
		s.must(errors.Join(err, os.RemoveAll(data), os.Rename(retired[0], data), os.Remove(filepath.Join(n.Dir, uplink.MemoryFile))))
	}
	s.rebuildControl()
	s.holds("invoice/1", "a")
	s.refuses(lost, "")

	confirmed := s.feed("").position(s.commit("invoice/2", "b"))
	s.settles()
	each(s.Stores, (*cluster.Node).Pause)
	each(s.Stores, (*cluster.Node).Kill)
	for _, n := range s.Stores {
		s.must(n.Restore(before))
		s.exitsWith(n, "a history that control does not have")
	}

	// The restored disks are gone for good, so these are all that is left.
	s.rebuildControl()
	s.holds("invoice/1", "last")
	s.refuses(confirmed, "")
	third := s.commit("invoice/3", "c")
	s.same(only(s.feed("from=0&%s", s.acceptingLosses()).past(third[0].TS), func(e event) bool { return e.Key != "invoice/1" }), third)

	// The flag is still on the command line.
	later := s.feed("").position(s.commit("invoice/4", "d"))
	s.restart(s.Nodes(), intact)
	s.accepts(later, "")
}

// The restored stores die as soon as they have confirmed a commit.
func TestADiskFromBeforeARestoreIsRefusedThoughTheRestoredStoresRanOnlyForAMoment(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	copies := s.backUpFrozen()
	for i := range 100 {
		s.commit("invoice/1", fmt.Sprint(i))
	}
	s.Stop()
	before := s.backUp()
	for _, n := range s.Stores {
		s.must(n.Restore(copies))
	}
	s.rebuildControl()
	s.commit("invoice/2", "b")
	each(s.Stores, (*cluster.Node).Pause)
	each(s.Stores, (*cluster.Node).Kill)
	returning := s.Stores[0]
	s.must(returning.Restore(before))
	s.exitsWith(returning, "a history that control does not have")
	s.restart(s.Stores[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.holds("invoice/2", "b")
}

// Control would admit two old copies, which are a quorum.
func TestNothingSettlesWhileOnlyALeadersCountIsOnRecord(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	leader := s.Stores[2]
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(leader))
	lift := rig.Apply(fault.Rule{From: []string{s.Stores[0].Name, s.Stores[1].Name}, To: []string{s.Controls[0].Name}, Cut: true, Reset: true})
	at := timestamp.TS(s.commit("invoice/1", "a")[0].TS)
	s.eventually("it would long have been settled", func() bool { return timestamp.TS(s.memoryOf(leader).Mark) > at.Add(7*time.Second) })
	if settled := timestamp.TS(s.memoryOf(leader).Settled); settled >= at {
		t.Errorf("%s is settled, and the followers have not been heard since before %s", settled, at)
	}
	lift()
	s.settles()
}

// Control's half has recorded the setback by then, so it too must be restored again.
func TestTheWayForwardFromARestoreOfControlAloneIsToRestoreEveryNodeAfresh(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	s.Stop()
	backup := s.backUp()
	s.restart(nil, intact)
	s.commit("invoice/1", "lost")
	s.settles()
	s.Stop()
	s.must(errors.Join(s.Controls[0].Restore(backup), s.Start()))
	s.stopped()
	if log := s.Controls[0].LogTail(); !strings.Contains(log, "restore every node afresh from one backup, control too") {
		t.Errorf("control says:\n%s", log)
	}
	s.restart(s.Nodes(), from(backup))
	s.holds("invoice/1", "a")
}

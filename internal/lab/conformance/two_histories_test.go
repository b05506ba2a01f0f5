package conformance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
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

// stopped waits until control says that it was set back, and returns the flag that it offers.
func (s site) stopped() (flag []string) {
	s.Helper()
	offer := regexp.MustCompile(`disks were set back.*(--abandon-timeline) (\d+)`)
	s.eventually("control has stopped", func() bool {
		flag = offer.FindStringSubmatch(s.Controls[0].LogTail())
		return flag != nil
	})
	return flag[1:]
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
	control.Args = append(control.Args, s.stopped()...)
	forgotten.Stop()
	s.must(control.Restart())
	s.must(control.WaitHealthy(s.context()))
	s.exitsWith(forgotten, "a history that control does not have")
	s.must(forgotten.Restore(backup))
	s.restart(nil, intact)
	s.holds("invoice/1", "a")
}

// oracleLead is how far timestamps can be ahead of the clock after an election, which a crowded machine may cause.
const oracleLead = time.Second

// afterTimestamps returns a time that is past every timestamp of a cluster that has stopped, once that time has come.
func afterTimestamps() time.Time {
	time.Sleep(oracleLead)
	return time.Now()
}

// orderOldStores gives control the order to accept the disks of a moment, from its next start on.
func (s *site) orderOldStores(copied time.Time) {
	s.Controls[0].Args = []string{"--accept-old-stores", time.Now().Format(time.RFC3339), "--old-stores-from", copied.Format(time.RFC3339Nano)}
}

// acceptOldStores restarts control with that order, and starts the stores, which must be stopped.
func (s *site) acceptOldStores(copied time.Time) {
	s.orderOldStores(copied)
	each(s.Controls, (*cluster.Node).Pause)
	each(s.Controls, (*cluster.Node).Kill)
	s.confirmOldStores()
	s.restart(nil, intact)
}

// confirmOldStores starts control, and has it carry out its order. The command has to wait for control, as in a script.
func (s *site) confirmOldStores() {
	s.Helper()
	for _, n := range s.Controls {
		s.must(n.Start())
	}
	confirm := exec.CommandContext(s.context(), clustertest.Binary(s), "store", "accept-old", "--control", strings.Join(s.ControlAddrs(), ","))
	if out, err := confirm.CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
}

// The earlier disks have counted more writes than the restored ones, and lack what those have confirmed since.
func TestStoresDisksFromBeforeARestoreAreAdmittedOnlyOnAnOperatorsOrder(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("invoice/1", "a")
	copies, copied := s.backUpFrozen(), time.Now().Add(oracleLead)
	for i := range 100 {
		s.commit("invoice/1", fmt.Sprint(i))
	}
	lost := s.feed("from=0").position(s.commit("invoice/1", "last"))
	s.settles()
	s.Stop()
	before, stopped := s.backUp(), afterTimestamps()
	for _, n := range s.Stores {
		s.must(n.Restore(copies))
	}
	s.acceptOldStores(copied)
	s.holds("invoice/1", "a")
	s.refuses(lost, "")

	confirmed := s.feed("").position(s.commit("invoice/2", "b"))
	s.settles()
	each(s.Stores, (*cluster.Node).Pause)
	each(s.Stores, (*cluster.Node).Kill)
	for _, n := range s.Stores {
		s.must(errors.Join(n.Restore(before), n.Start()))
	}
	for _, n := range s.Stores {
		s.must(n.WaitHealthy(s.context()))
		if !strings.Contains(n.LogTail(), "data aside") {
			t.Fatalf("%s is admitted with a disk of another history", n.Name)
		}
	}

	// The restored disks are gone for good, so these are all that is left.
	each(s.Stores, (*cluster.Node).Stop)
	for _, n := range s.Stores {
		data := filepath.Join(n.Dir, "data")
		retired, err := filepath.Glob(filepath.Join(n.Dir, "retired", "*", "data"))
		s.must(errors.Join(err, os.RemoveAll(data), os.Rename(retired[0], data)))
	}
	s.acceptOldStores(stopped)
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
	copies, copied := s.backUpFrozen(), time.Now().Add(oracleLead)
	for i := range 100 {
		s.commit("invoice/1", fmt.Sprint(i))
	}
	s.Stop()
	before := s.backUp()
	for _, n := range s.Stores {
		s.must(n.Restore(copies))
	}
	s.acceptOldStores(copied)
	s.commit("invoice/2", "b")
	each(s.Stores, (*cluster.Node).Pause)
	each(s.Stores, (*cluster.Node).Kill)
	returning := s.Stores[0]
	s.must(errors.Join(returning.Restore(before), s.Start(), returning.WaitHealthy(s.context())))
	if !strings.Contains(returning.LogTail(), "data aside") {
		t.Error("a disk of another history is admitted")
	}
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

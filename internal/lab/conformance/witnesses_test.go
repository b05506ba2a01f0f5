package conformance

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

var (
	restartStores = flag.Int("restart-stores", 5, "how many stores TestOrdinaryRestartsWaitForNobodyWhoIsAway runs")
	restartRanges = flag.Int("restart-ranges", 300, "how many ranges it makes")
)

// startRiggedSite returns a site whose links can be cut.
func startRiggedSite(t *testing.T, cfg cluster.Config) (site, *fault.Rig) {
	t.Parallel()
	cfg.Binary = clustertest.Binary(t)
	rig, err := fault.NewRig(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = rig.Close() })
	s := site{T: t, Cluster: rig.Cluster, control: rig.ControlAddrs()[0], capture: rig.CaptureAddrs()[0]}
	s.restart(nil, intact)
	return s, rig
}

func (s site) storeID(n *cluster.Node) (id int) {
	s.Helper()
	s.eventually("control knows "+n.Name, func() bool {
		for _, store := range s.status().Stores {
			if store.Address == n.Addr() {
				id = store.ID
			}
		}
		return id != 0
	})
	return id
}

func (s site) text(address, path string) string {
	s.Helper()
	body, err := io.ReadAll(s.request(address, "GET "+path, "").Body)
	s.must(err)
	return string(body)
}

// These are the two ways out that docs/runbook.md gives under RangefeedStoreAwaited.
func TestARestartWhileAnotherStoreIsDownWaitsAndSaysForWhom(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(site, *cluster.Node, int){
		"until that store returns": func(s site, away *cluster.Node, _ int) { s.must(away.Start()) },
		"until it is given up":     func(s site, _ *cluster.Node, id int) { s.rangefeed(0, "store", "lost", fmt.Sprint(id)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, cluster.Config{Captures: 1})
			restarted, away := s.Stores[1], s.Stores[2]
			waiter, id := s.storeID(restarted), s.storeID(away)
			s.rangefeed(1, "store", "lost", fmt.Sprint(id)) // It is running.
			away.Kill()
			before := s.commit("invoice/1", "a")
			restarted.Stop()
			s.must(s.Controls[0].Restart()) // A cold start voids the store's partings.
			s.must(restarted.Start())
			s.must(restarted.WaitHealthy(s.context()))
			stopped := s.now()

			whom := fmt.Sprintf("store %d, in 1 of its ranges", id)
			shown := regexp.MustCompile(fmt.Sprintf(`(?s)\n%d +%s\n.*store lost`, waiter, whom))
			s.eventually("status says so", func() bool { return shown.Match(s.rangefeed(0, "status")) })
			s.eventually("the page says so", func() bool { return strings.Contains(s.text(s.control, "/overview"), whom) })
			s.eventually("the alert's metric says so", func() bool {
				return strings.Contains(s.text(s.control, "/metrics"), fmt.Sprintf(`rangefeed_control_waiting_replicas{store="%d"} 1`, id))
			})
			s.eventually("its log says so", func() bool { return strings.Contains(restarted.LogTail(), fmt.Sprintf("peer=%d replicas=1", id)) })
			s.eventually("longer than any suspicion takes", s.after(stopped, 8*time.Second))
			if checkpoint := s.status().Captures[0].Checkpoint; checkpoint > stopped {
				t.Fatalf("store %d might have an old disk, and has helped the checkpoint on to %d", waiter, checkpoint)
			}

			wayOut(s, away, id)
			after := s.commit("invoice/2", "b")
			s.same(s.feed("from=0").past(after[0].TS), before, after)
			s.must(s.Start()) // If the operator was wrong, that is harmless.
			s.must(s.WaitReady(s.context()))
			if now := s.storeID(away); now != id {
				t.Errorf("store %d came back as store %d", id, now)
			}
		})
	}
}

func TestAStoreThatIsLostWhileAnotherRestartsIsReplacedUnasked(t *testing.T) {
	if knownbug.Expected(t, "A store that is lost for good while another of its range restarts is not replaced", "the checkpoint still waits for store") {
		return
	}
	s := startSite(t, cluster.Config{Stores: 4, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=4s"}}})
	s.commit("invoice/1", "a")
	r := s.place(`move {"key":"a"}`) // By hand, so that it stays.
	holders := slices.DeleteFunc(slices.Clone(s.Stores), func(n *cluster.Node) bool { return !slices.Contains(r.Voters, s.storeID(n)) })
	lost, restarted := holders[0], holders[1]
	id := s.storeID(lost)
	each(holders[:2], (*cluster.Node).Kill)
	s.must(restarted.Start())
	s.must(restarted.WaitHealthy(s.context()))
	stopped := s.now()

	goesOn, late := func() bool { return s.status().Captures[0].Checkpoint > stopped }, s.after(stopped, 12*time.Second)
	s.eventually("the checkpoint goes on, or is late", func() bool { return goesOn() || late() })
	if !goesOn() {
		t.Errorf("the checkpoint still waits for store %d after three times --repair-after:\n%s", id, s.rangefeed(0, "status"))
		s.rangefeed(0, "store", "lost", fmt.Sprint(id))
		s.eventually("it goes on once that store is given up", goesOn)
	}
}

func TestAStoreThatIsGivenUpWhileItIsOnlyPausedRejoinsWithItsDisk(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	n := s.Stores[2]
	id := s.storeID(n)
	n.Pause()
	s.eventually("it may be given up", func() bool { return s.command("store", "lost", fmt.Sprint(id)).Run() == nil })
	n.Resume()
	s.must(s.WaitReady(s.context()))
	s.Stores[0].Kill()
	s.commit("invoice/1", "a")
	if now := s.storeID(n); now != id {
		t.Errorf("store %d came back as store %d", id, now)
	}
}

// This is the way back that docs/copied-directories.md gives for stores that were started on the wrong directories.
func TestTheLatestDisksMayBeStartedBesideTheStoresThatTookTheirPlace(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	two, old, latest := s.Stores[:2], s.TempDir(), s.TempDir()
	each(two, (*cluster.Node).Pause)
	for _, n := range two {
		s.must(n.BackUp(old))
	}
	each(two, (*cluster.Node).Resume)
	committed := s.commit("invoice/1", "a")
	s.eventually("control has heard of that", s.after(s.now(), 3*time.Second))
	each(two, (*cluster.Node).Pause)
	each(two, (*cluster.Node).Kill)
	for _, n := range two {
		s.must(n.BackUp(latest))
		s.must(n.Restore(old))
	}
	s.must(s.Start())
	for _, n := range two {
		s.eventually("the old copy is refused", func() bool { return s.storeID(n) > 3 })
	}

	for _, n := range two {
		beside, err := s.Add(cluster.Store)
		s.must(err)
		s.must(os.Rename(filepath.Join(latest, n.Name), beside.Dir))
	}
	s.restart(nil, intact)
	s.same(s.feed("from=0").past(committed[0].TS), committed)
}

// Two old disks are beyond the fault model, but a consumer must still learn that it has read what is gone.
func TestAQuorumThatIsSetBackOutOfReachOfTheThirdStoreEndsTheTimeline(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	two, third := s.Stores[:2], []string{s.Stores[2].Name}
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(two[0]))
	names := []string{two[0].Name, two[1].Name}
	liftOut := rig.Apply(fault.Rule{From: third, To: names, Cut: true, Reset: true})
	liftIn := rig.Apply(fault.Rule{From: names, To: third, Cut: true, Reset: true})
	open, backup := s.feed(""), s.TempDir()
	s.commit("invoice/1", "a")
	each(two, (*cluster.Node).Pause)
	for _, n := range two {
		s.must(n.BackUp(backup))
	}
	each(two, (*cluster.Node).Resume)
	gone := s.commit("invoice/2", "b")
	open.past(gone[0].TS)
	lost := open.await("checkpoint")
	each(two, (*cluster.Node).Pause)
	each(two, (*cluster.Node).Kill)
	for _, n := range two {
		s.must(n.Restore(backup))
	}
	s.must(s.Start())
	for _, n := range two {
		s.must(n.WaitHealthy(s.context()))
	}
	liftOut()
	liftIn()
	if !s.disksWereAdmitted() {
		s.Log("this machine is so slow that control had heard of the lost writes")
		s.withholds(lost)
		return
	}
	s.commit("invoice/3", "c")
	s.refuses(lost, "")
}

// At each step the feed must pass a new commit before the stores that are away come back. The
// flags give it Harborline's number of ranges, or many stores, and it logs how long each step took.
func TestOrdinaryRestartsWaitForNobodyWhoIsAway(t *testing.T) {
	const racks, keysPerCall = 5, 10_000
	s := startSite(t, cluster.Config{
		Stores: *restartStores, Racks: racks, Captures: 1,
		Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=1h"}},
	})
	var keys []string
	for i := 1; i < *restartRanges; i++ {
		keys = append(keys, fmt.Sprintf(`"k%07d"`, i))
	}
	// A few ranges are spread, and the rest are cut from those where they are.
	var spread []string
	for i := 0; i < len(keys); i += max(1, len(keys)/(10*len(s.Stores))) {
		spread = append(spread, keys[i])
	}
	s.call(s.control, `POST /v1/ranges/split {"keys":[%s],"scatter":true}`, strings.Join(spread, ",")).is(200)
	for some := range slices.Chunk(keys, keysPerCall) {
		s.call(s.control, `POST /v1/ranges/split {"keys":[%s]}`, strings.Join(some, ",")).is(200)
	}
	var all []event
	goesOn := func(what string, since time.Time) {
		s.Helper()
		changes := s.commit("a", what, "z", what)
		all = append(all, changes...)
		s.same(s.feed("from=%d", changes[0].TS-1).past(changes[0].TS), changes)
		t.Logf("%6d ms %s", time.Since(since).Milliseconds(), what)
	}
	goesOn("in calm", time.Now())

	for rack := range racks {
		nodes := slices.DeleteFunc(slices.Clone(s.Stores), func(n *cluster.Node) bool { return n.Index%racks != rack })
		each(nodes, (*cluster.Node).Stop)
		goesOn("until a commit's checkpoint, with a rack stopped", time.Now())
		began := time.Now()
		s.must(s.Start())
		for _, n := range nodes {
			s.must(n.WaitHealthy(s.context()))
		}
		t.Logf("%6d ms until that rack was healthy", time.Since(began).Milliseconds())
	}

	each(s.Stores, (*cluster.Node).Kill)
	began := time.Now()
	s.restart(nil, intact)
	goesOn("from starting all stores to a commit's checkpoint", began)

	dead := s.Stores[0]
	id := s.storeID(dead)
	dead.Kill()
	goesOn("until a commit's checkpoint, after one store had died", time.Now())
	if *restartRanges/len(s.Stores) > 1000 {
		return // Repair takes about a second for each hundred replicas.
	}
	s.eventually("it may be drained", func() bool { return s.command("store", "drain", fmt.Sprint(id)).Run() == nil })
	began = time.Now()
	for _, n := range s.Stores[1:racks] {
		n.Kill()
		s.must(n.Start())
		s.must(n.WaitHealthy(s.context()))
	}
	goesOn("to kill and start four stores in turn once it had been replaced, and for a commit's checkpoint", began)
	s.same(s.feed("from=0").past(all[len(all)-1].TS), all)
}

// The store with the old disk is cut off from control, which hears none of its counts. Another misses the move. The
// two would elect a leader as if there had been no move, once the store that the range has left is given up.
func TestAnOldDiskFromBeforeAMoveIsRefusedThoughItWasCutOffFromControl(t *testing.T) {
	setBackToBeforeAMove(t, func(s site, n *cluster.Node, backup string, cutOff func()) {
		cutOff()
		n.Pause()
		s.must(n.BackUp(backup))
		n.Resume()
	})
}

// The store had gone on unheard, and was then started from an earlier copy, which took part in the move. Now the
// first disk is put back. It has the higher count.
func TestADiskThatWasSetAsideBeforeAMoveIsRefusedWhateverItsCount(t *testing.T) {
	setBackToBeforeAMove(t, func(s site, n *cluster.Node, backup string, cutOff func()) {
		n.Kill()
		s.must(n.BackUp(backup))
		disk, err := engine.OpenPebble(engine.PebbleConfig{
			Dir: filepath.Join(backup, n.Name, "data"), FS: vfs.Default, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) },
		})
		s.must(err)
		count, err := replica.SyncedWrites(disk)
		s.must(err)
		for range 10_000 {
			count++
			disk.Append(count, nil)
		}
		disk.Sync()()
		s.must(errors.Join(disk.Close(), n.Start(), s.WaitReady(s.context())))
		cutOff()
	})
}

// setBackToBeforeAMove has backUp copy the disk of a store that will stay in the range, and cut that store off from control.
func setBackToBeforeAMove(t *testing.T, backUp func(s site, n *cluster.Node, backup string, cutOff func())) {
	s, rig := startRiggedSite(t, cluster.Config{Stores: 4, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=1h"}}})
	before := s.commit("invoice/1", "a")
	r := s.place(`move {"key":"a"}`) // By hand, so that it stays.
	var left, joined *cluster.Node
	var staying []*cluster.Node
	for _, n := range s.Stores {
		switch id := s.storeID(n); {
		case id == r.Leader:
			left = n
		case slices.Contains(r.Voters, id):
			staying = append(staying, n)
		default:
			joined = n
		}
	}
	old, ignorant, leftID, backup := staying[0], staying[1], s.storeID(left), s.TempDir()
	var lift func()
	backUp(s, old, backup, func() {
		lift = rig.Apply(fault.Rule{From: []string{old.Name}, To: []string{s.Controls[0].Name}, Cut: true, Reset: true})
	})
	ignorant.Kill()
	s.eventually("control would give neither the lead", func() bool {
		up := 0
		for _, store := range s.status().Stores {
			if store.Up {
				up++
			}
		}
		return up == 2
	})
	s.place(`move {"key":"a","from":%d,"to":%d}`, leftID, s.storeID(joined))
	after := s.commit("invoice/2", "b")

	each([]*cluster.Node{left, joined, old}, (*cluster.Node).Kill)
	s.must(old.Restore(backup))
	lift()
	s.must(errors.Join(old.Start(), ignorant.Start()))
	s.eventually("it may be given up", func() bool { return s.command("store", "lost", fmt.Sprint(leftID)).Run() == nil })
	if read, err := s.command("kv", "scan", "--timeout=8s").CombinedOutput(); err == nil {
		t.Fatalf("no disk that has the last commit is up, and a scan gives %q", read)
	}
	s.must(joined.Start())
	last := s.commit("invoice/3", "c")
	s.same(s.feed("from=0").past(last[0].TS), before, after, last)
}

package replica

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A quietStore is store 1 of a rig, on real Pebble, with one small write a second.
type quietStore struct {
	*node
	pebble  *engine.Pebble
	seconds int
}

func newQuietStore(c *rig, fs vfs.FS, dir string) *quietStore {
	cfg := engine.PebbleConfig{Dir: dir, FS: fs, Log: slog.Default(), Fatal: func(err error) { panic(err) }}
	disk, err := engine.OpenPebble(cfg)
	c.must(err)
	n := c.nodes[1]
	it := n.disk.Iter(engine.Bounds{Lower: []byte{engine.LockPrefix}, Upper: []byte{0xff}})
	for ok := it.First(); ok; ok = it.Next() {
		disk.Set(it.Key(), it.Value())
	}
	c.must(it.Close())
	c.must(n.disk.Records(func(n uint64, record []byte) error {
		disk.Append(n, record)
		return nil
	}))
	disk.Sync()()
	c.must(disk.Close())
	disk, err = engine.OpenPebble(cfg)
	c.must(err)
	c.Cleanup(func() { c.must(disk.Close()) })
	// Pebble's first memtables are small. Any store that has ever been busy has full-sized
	// ones, in which a quiet store's writes stay for hours.
	for range 600 {
		disk.Set([]byte("z"), make([]byte, 64<<10))
		disk.Commit()
	}
	c.must(disk.DB().Flush())
	n.Core = publisher.NewCore(source{n}, publisher.Limits{})
	n.host, err = Open(Config{Store: n.id, Incarnation: uint64(c.now()), Fence: c.now(), Engine: disk, Env: n, Observer: n, Limits: c.limits})
	c.must(err)
	c.run(time.Second)
	c.lead("", n.id)
	return &quietStore{node: n, pebble: disk}
}

// live lets time pass, and collects garbage as it would be with the default retention.
func (q *quietStore) live(d time.Duration) {
	const ticksPerSecond, retention = 12, 4 * time.Hour // Longer ticks would count as stalls.
	c := q.rig
	for range d / time.Second {
		q.seconds++
		c.put(fmt.Sprint("load/", q.seconds%100))
		for range ticksPerSecond {
			c.oracle, c.turns = c.oracle.Add(time.Second/ticksPerSecond), 0
			for _, n := range c.running() {
				n.host.Tick(time.Second / ticksPerSecond)
				n.host.Fence(c.now())
			}
			c.settle()
		}
		for _, n := range c.running() {
			n.promises, n.changes, n.reports = nil, nil, nil
			n.host.RaiseHorizon(horizons.Flat(c.oracle.Add(-retention)))
			for sweep := n.host.NextSweep(); sweep != nil; sweep = n.host.NextSweep() {
				for more := true; more; more = n.host.FinishSweep(sweep) {
					c.must(sweep.Run())
				}
			}
		}
	}
}

// insert measures a request that reads the engine, with its lookup, just after the Raft log was truncated.
func (q *quietStore) insert() (took time.Duration, allocatedBytes uint64) {
	c := q.rig
	key, start := fmt.Sprint("load/new/", q.seconds), c.now()
	prewrite := txn.Prewrite(&kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Insert, Key: []byte(key)}}, PrimaryLock: []byte(key), StartVersion: uint64(start), LockTtl: 3000,
	})
	q.host.storage.saveAll()
	q.pebble.DB() // Or the read would set off a burst of earlier writes, whose allocations would count as its own.
	disk := q.stickDisk()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	q.submit(prewrite)
	q.host.Flush()
	if len(disk.held) != 1 {
		c.Fatalf("the insert has made %d lookups", len(disk.held))
	}
	disk.held[0]()
	q.host.Flush()
	took = time.Since(began)
	runtime.ReadMemStats(&after)
	q.host.env = q.node
	c.settle()
	(&client{rig: c, start: start}).commit(key, c.now())
	deleter := c.client() // Or the other stores, whose disks are in memory, would grow.
	deleter.deletes = true
	deleter.lock(key).commit(key, c.now())
	return took, after.TotalAlloc - before.TotalAlloc
}

// Bytes allocated stand for work, since they do not depend on how busy the machine is.
func TestATurnOfAQuietStoreDoesNoMoreWorkAfterAnHour(t *testing.T) {
	q := newQuietStore(newRig(t, 3), vfs.NewMem(), "data")
	least := func() uint64 { // Of several, in case Pebble was allocating in the background.
		var all []uint64
		for range 5 {
			q.live(time.Second)
			_, allocated := q.insert()
			all = append(all, allocated)
		}
		return slices.Min(all)
	}
	atFirst := least()
	q.live(time.Hour)
	if later := least(); later > 2*atFirst {
		t.Errorf("an insert allocated %d bytes at first, and %d after an hour", atFirst, later)
	}
}

// It takes some minutes. Each line covers the time since the one before.
func BenchmarkAQuietWeek(b *testing.B) {
	q := newQuietStore(newRig(b, 3), unsyncedFS{vfs.Default}, b.TempDir())
	for _, hours := range []int{1, 2, 4, 8, 24, 48, 72, 96, 120, 144, 168} {
		var times []time.Duration
		var mostAllocated uint64
		for q.seconds < hours*3600 {
			q.live(time.Minute)
			took, allocated := q.insert()
			times, mostAllocated = append(times, took), max(mostAllocated, allocated)
		}
		slices.Sort(times)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		used, _ := q.pebble.Usage()
		fmt.Printf("hour %3d: an insert's turn takes %v (p50), %v (p99) and allocates up to %d KiB; heap %.1f MiB, disk %d MiB, %d goroutines\n",
			hours, times[len(times)/2].Round(time.Microsecond), times[len(times)*99/100].Round(time.Microsecond), mostAllocated>>10,
			float64(memory.HeapAlloc)/(1<<20), used>>20, runtime.NumGoroutine())
	}
}

// unsyncedFS spares the benchmark a million waits for the disk.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) SyncData() error { return nil }

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return unsyncedFile{f}, err
}

func (fs unsyncedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(from, to, category)
	return unsyncedFile{f}, err
}

func TestAStoreForgetsAPeerThatIsGoneOnceTheyShareNoRange(t *testing.T) {
	c := newRig(t, 4)
	n := c.nodes[1]
	knows := func() bool {
		return slices.ContainsFunc(n.host.peers.All(), func(p *peers.Peer) bool { return p.Store == 3 })
	}
	gone := func(store uint64) bool { return store == 3 }
	c.link(3, 1).held = true // Some of its frames are still on their way when it ends.
	c.run(2 * TickInterval)
	c.nodes[3].losePower(0)
	n.host.SetGoneStores(gone)
	if c.run(2 * upkeepInterval); !knows() || n.host.peers.Alive(pb.ReplicaID(1, 3)) {
		t.Fatal("a voter's store must stay suspected")
	}
	c.move("", 3, 4)
	c.run(2 * upkeepInterval)
	c.heal()
	if c.settle(); knows() {
		t.Fatal("the peer is still known")
	}
	c.put("k")
	c.run(2 * saveInterval)
	n.losePower(n.disk.Unsynced())
	if n.start(); knows() {
		t.Fatal("the peer is still on the disk")
	}
}

func TestAReplicaThatNeverGetsItsSnapshotLeavesMemory(t *testing.T) {
	c := newRig(t, 4)
	n := c.nodes[4]
	c.begin("", &pb.StepRequest{Step: &pb.StepRequest_AddLearner{AddLearner: 4}})
	c.until("the learner has heard from its leader", func() bool { return n.host.replicas.byID[1] != nil && n.host.replicas.byID[1].lead != 0 })
	c.isolate(4)
	if c.run(2 * emptyLife); len(n.host.replicas.byID) > 0 {
		t.Fatal("the empty replica is still loaded")
	}
	c.heal()
	c.until("the learner has the range after all", func() bool { return n.replica("") != nil })
}

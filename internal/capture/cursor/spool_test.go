package cursor

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// backlog commits n transactions that capture never hears of, and returns where they begin.
func (w *world) backlog(n int) (from timestamp.TS) {
	from = w.now
	for i := range n {
		w.commit(100, fmt.Sprintf("%c%d", 'a'+i%4, i%500))
	}
	w.subscribe(w.now)
	return from
}

func (w *world) spoolBytes() int64 {
	w.source.mu.Lock()
	defer w.source.mu.Unlock()
	return w.source.spoolBytes
}

// spools returns the spools' directories, as damage wants them.
func (w *world) spools() []string {
	names, _ := w.fs.List("feed/spool")
	for i := range names {
		names[i] = "spool/" + names[i]
	}
	return names
}

// intoSpool reads on until the reader has a spool, and the next one has filled.
func (r *reader) intoSpool() *reader {
	replay := &r.Cursor.(*cursor).replay
	for replay.nextSpool == nil {
		if !r.next() {
			r.fatalf("the replay never used a spool")
		}
	}
	<-replay.nextSpool.ready
	return r
}

func TestALongGapTakesFewScansAndReadsEachChangeOnce(t *testing.T) {
	const changes = 10_000 // About 800 slices.
	w := newWorld(t, 1<<20)
	w.source.cfg.ReplayPatience = time.Minute // However slow the machine, the reader waits for its spools.
	r := w.read(Request{From: w.backlog(changes)})
	for r.next() {
		if taken := w.spoolBytes(); taken > w.shard.MaxSpoolBytes() {
			t.Fatalf("the spools take %d bytes", taken)
		}
	}
	r.mustReach(w.now)
	if w.scans > 150 || w.scanned > changes*11/10 {
		t.Errorf("%d changes took %d scans, which brought %d", changes, w.scans, w.scanned)
	}
	if w.spoolBytes() != 0 || len(w.spools()) != 0 {
		t.Errorf("a reader that has caught up keeps %d bytes in %v", w.spoolBytes(), w.spools())
	}
}

// newPatientWorld has readers wait for their spools however slow the machine. It has memory for all
// their slices, since they share the test's goroutine and cannot take turns.
func newPatientWorld(t *testing.T) *world {
	w := newWorld(t, 1<<20)
	w.source.cfg.ReplayPatience, w.source.replayMemory.free = time.Minute, 1<<20
	return w
}

func TestPartitionsThatFellBehindTogetherShareOneScanOfTheGap(t *testing.T) {
	const changes, partitions = 10_000, 8
	w := newPatientWorld(t)
	from := w.backlog(changes)
	var readers []*reader
	for i := range uint32(partitions) {
		readers = append(readers, w.read(Request{From: from, Partition: change.Partition{Index: i, Of: partitions}}))
	}
	for furthestBehind := readers[0]; furthestBehind.next(); {
		furthestBehind = slices.MinFunc(readers, func(a, b *reader) int { return cmp.Compare(a.checkpoint, b.checkpoint) })
	}
	for _, r := range readers {
		r.mustReach(w.now)
	}
	if w.visited > changes*3/2 || w.spoolBytes() != 0 {
		t.Errorf("the stores went over %d changes for %d, and %d bytes stay spooled", w.visited, changes, w.spoolBytes())
	}
}

func TestASharedSpoolOutlivesTheReaderThatBeganIt(t *testing.T) {
	w := newPatientWorld(t)
	from := w.backlog(2000)
	first, second := w.read(Request{From: from}).intoSpool(), w.read(Request{From: from}).intoSpool()
	first.Close()
	if len(w.spools()) != 2 {
		t.Errorf("the second reader is left with %v", w.spools())
	}
	second.mustReach(w.now)
}

func TestTheLogMakesWayForSpools(t *testing.T) {
	const disk = 64 << 10
	w := newWorld(t, disk)
	from := w.backlog(2000)
	w.traffic(2000, 0, 1, 2, 3)
	w.read(Request{From: from}).intoSpool()
	w.must(w.shard.Flush())
	if log := w.shard.Stats().Log.Bytes; log+w.spoolBytes() > disk {
		t.Errorf("the log takes %d bytes and the spools %d", log, w.spoolBytes())
	}
}

func TestAReaderThatStallsAgainLosesItsSpoolsAndNoChange(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.backlog(2000)}).intoSpool()
	for w.spoolBytes() > 0 {
		runtime.Gosched()
	}
	if left := w.spools(); len(left) > 0 {
		t.Errorf("%v are still on disk", left)
	}
	r.mustReach(w.now)
}

func TestADamagedSpoolIsReadFromTheStoresAgain(t *testing.T) {
	w, rng := newWorld(t, 1<<20), rand.New(rand.NewPCG(1, 1))
	w.source.cfg.ReplayPatience = time.Minute // No spool may expire while it is being damaged.
	r := w.read(Request{From: w.backlog(2000)}).intoSpool()
	for _, dir := range w.spools() {
		w.damage(rng, dir, false)
	}
	r.mustReach(w.now)
}

func TestTheHorizonOvertakingASpoolIsAnError(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.backlog(2000)}).intoSpool()
	w.mu.Lock()
	w.horizon = w.now - tick
	w.mu.Unlock()
	if tooOld, ok := errors.AsType[*timestamp.TooOldError](r.drain().err); !ok || tooOld.TS != r.checkpoint {
		t.Errorf("got %v at checkpoint %s", r.err, r.checkpoint)
	}
}

// The rate jumps about, so that spools overflow, come out empty, and hold transactions larger than a slice.
func TestReadersOfAnUnevenGapShareTheSpools(t *testing.T) {
	for seed := range uint64(4) {
		w, rng := newWorld(t, 256<<10), rand.New(rand.NewPCG(seed, 0))
		from := w.now
		for range 12 {
			w.backlog(rng.IntN(400))
			w.now += timestamp.TS(rng.IntN(3)*rng.IntN(2000)) * tick
			for range rng.IntN(4) {
				w.commit(40, wide("c", 1<<rng.IntN(11))...)
			}
		}
		w.subscribe(w.now)
		readers := []*reader{
			w.read(Request{From: from}), w.read(Request{From: from, Order: ByKey}), w.read(Request{From: from, Keys: prefixes("a", "c")}),
			w.read(Request{From: from, Until: from/2 + w.now/2, Partition: change.Partition{Index: 1, Of: 2}}),
		}
		for range 5000 {
			readers[rng.IntN(len(readers))].next()
		}
		for _, r := range readers {
			r.mustReach(min(w.now, r.req.Until))
			r.Close()
		}
		if w.spoolBytes() != 0 || len(w.spools()) != 0 {
			t.Errorf("closed readers keep %d bytes in %v", w.spoolBytes(), w.spools())
		}
	}
}

func TestAReaderGoesOnWithoutDiskAndSpoolsOnceThereIsSome(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.backlog(3000)})
	w.source.spoolBytes = w.shard.MaxSpoolBytes()
	for r.count < 500 {
		r.next()
	}
	if len(w.spools()) > 0 {
		t.Error("the reader spools with no disk to spare")
	}
	w.source.giveBackSpoolDisk(w.shard.MaxSpoolBytes())
	r.intoSpool().mustReach(w.now)
}

func TestCheckpointsKeepComingWhileASpoolWaitsToFill(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.backlog(2000)})
	w.source.spoolTurn.take(t.Context(), 1, standing{})
	for r.count < 200 {
		r.next()
	}
	if r.Cursor.(*cursor).replay.spool == nil {
		t.Error("the reader never wanted a spool")
	}
	w.source.spoolTurn.giveBack(1)
	r.intoSpool().mustReach(w.now)
}

// worker returns the slots of one of a group's workers.
func worker(index, of uint32) *Slots {
	return &Slots{Part: &pb.KeyPart{}, Mask: (1<<(pb.GroupSlots/of) - 1) << (pb.GroupSlots / of * index)}
}

// newRoomyWorld has slices that are large enough for many bins.
func newRoomyWorld(t *testing.T) (w *world, read *atomic.Int64) {
	w, read = newWorld(t, 64<<20), new(atomic.Int64)
	w.must(w.shard.Close())
	w.cfg.FS = countedFS{w.fs, read}
	w.open()
	w.source.cfg.ReplayBytes, w.source.cfg.ReplayPatience, w.source.replayMemory.free = 128<<10, time.Hour, 1<<30
	return w, read
}

func TestPartitionsOrWorkersThatShareASpoolDoNotReadEachOthersChanges(t *testing.T) {
	t.Parallel()
	const changes, count = 10_000, 8
	for _, ofGroup := range []bool{false, true} {
		w, read := newRoomyWorld(t)
		from := w.backlog(changes)
		var readers []*reader
		for i := range uint32(count) {
			req := Request{From: from, Partition: change.Partition{Index: i, Of: count}}
			if ofGroup {
				req = Request{From: from, Slots: worker(i, count)}
			}
			readers = append(readers, w.read(req))
		}
		for furthestBehind := readers[0]; furthestBehind.next(); {
			furthestBehind = slices.MinFunc(readers, func(a, b *reader) int { return cmp.Compare(a.checkpoint, b.checkpoint) })
		}
		for _, r := range readers {
			r.mustReach(w.now)
		}
		if w.visited > 2*changes {
			t.Errorf("as a group: %t, the stores went over %d changes for %d", ofGroup, w.visited, changes)
		}
		size := int64(changes * w.history[0].Size())
		most := 2 * size
		if ofGroup {
			most += count * changes * 24 // Each worker reads every change's digest.
		}
		if read.Load() < size/2 || read.Load() > most {
			t.Errorf("as a group: %t, they read %d bytes from the spools, for a gap of %d", ofGroup, read.Load(), size)
		}
	}
}

// Workers lose their slices and spools at any place, even inside a transaction, and go on from the stores.
func TestWorkersInAGapHaveTheSumsOfTheWholeGroup(t *testing.T) {
	t.Parallel()
	inside := 0
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 2))
		w, _ := newRoomyWorld(t)
		from := w.now
		for range 1200 {
			keys := make([]string, 1+rng.IntN(3)+rng.IntN(30)/29*rng.IntN(150))
			for i := range keys {
				keys[i] = fmt.Sprintf("%c%d", 'a'+rng.IntN(4), rng.IntN(500))
			}
			w.commit(100+rng.IntN(200)/199*1000, keys...)
		}
		w.subscribe(w.now)
		readers := []*reader{w.read(Request{From: from, Slots: &Slots{Part: &pb.KeyPart{}}})}
		for i := range uint32(4) {
			readers = append(readers, w.read(Request{From: from + timestamp.TS(i)*tick/2, Slots: worker(i, 8)}))
		}
		for slices.ContainsFunc(readers, func(r *reader) bool { return r.checkpoint < w.now }) {
			r := readers[rng.IntN(len(readers))]
			r.next()
			if c := r.Cursor.(*cursor); c.at.Inside() && c.summed == c.at.TS && rng.IntN(8) == 0 || rng.IntN(500) == 0 {
				if c.replay.endSlice(); rng.IntN(2) == 0 {
					c.leaveSpools()
				}
				if c.at.Inside() && c.summed == c.at.TS {
					inside++
				}
			}
		}
	}
	if inside < 20 {
		t.Errorf("only %d slices were lost inside a transaction", inside)
	}
}

func TestPreviousValuesComeNeitherFromTheLogNorFromASpoolOfChanges(t *testing.T) {
	w := newPatientWorld(t)
	from := w.backlog(1500)
	for range 20 {
		w.commit(100, "a", "b")
	}
	w.settle()
	changes := w.read(Request{From: from}).intoSpool()
	values := w.read(Request{From: from, Previous: true}).intoSpool()
	for _, r := range []*reader{
		w.read(Request{From: from}), w.read(Request{From: from, Previous: true, Partition: change.Partition{Index: 1, Of: 2}}),
		w.read(Request{From: from, Previous: true, Slots: worker(0, 16)}), w.read(Request{From: from, Previous: true, Keys: rangeKeys(1)}), changes, values,
	} {
		r.mustReach(w.now)
	}
}

func TestASpoolGoesOnceTheHorizonOfItsKeysHasEnteredIt(t *testing.T) {
	w := newPatientWorld(t)
	r := w.read(Request{From: w.backlog(2000), Keys: span.Prefixes([]byte("a"), []byte("b"))}).intoSpool()
	replay := &r.Cursor.(*cursor).replay
	first, next := replay.spool, replay.nextSpool
	w.source.Forget(horizons.Sparing(w.now, []horizons.Hold{{Keys: r.Cursor.(*cursor).req.Keys, From: first.after}}))
	if first.spent.Load() {
		t.Fatal("it goes for the horizon of other keys")
	}
	w.source.Forget(horizons.Flat(first.after + 1))
	if <-first.done; len(w.spools()) != 1 || next.spent.Load() {
		t.Fatalf("the spools %v are left", w.spools())
	}
	r.mustReach(w.now)
}

package cursor

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A failingDisk spoils one read in failEvery, in each of the ways that a disk can.
type failingDisk struct {
	vfs.FS
	mu     sync.Mutex
	rng    *rand.Rand
	failed map[string]int // By directory.
}

const failEvery = 25

type failingFile struct {
	vfs.File
	disk *failingDisk
	dir  string
}

func (d *failingDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	return failingFile{f, d, strings.Split(name, "/")[1]}, err
}

func (f failingFile) ReadAt(b []byte, offset int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(b) == 0 || d.rng.IntN(failEvery) != 0 {
		return f.File.ReadAt(b, offset)
	}
	d.failed[f.dir]++
	n, _ := f.File.ReadAt(b[:d.rng.IntN(len(b))], offset)
	switch d.rng.IntN(4) {
	case 0:
		return n, errors.New("input/output error")
	case 1:
		return n, io.EOF
	case 2:
		return n, nil
	}
	clear(b[n:]) // What a write that the kernel failed to make leaves behind.
	return len(b), nil
}

func TestAFailedOrShortReadOfAnyFileIsMadeUpForByTheStores(t *testing.T) {
	failed := map[string]int{}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			w := newWorld(t, 1<<20)
			w.cfg.FS = &failingDisk{FS: w.fs, rng: rand.New(rand.NewPCG(seed, 0)), failed: failed}
			from := w.now
			commit := func(n int) {
				for i := range n {
					w.commit(20, fmt.Sprintf("%c%d", 'a'+i%4, i%50))
				}
			}
			commit(3000) // Capture misses these, so its readers spool them.
			w.open()
			var readers []*reader
			for _, from := range []timestamp.TS{from, w.now} {
				for _, req := range []Request{{}, {Order: ByKey}, {Keys: rangeKeys(1)}, {Partition: change.Partition{Index: 1, Of: 2}}} {
					req.From = from
					readers = append(readers, w.read(req))
				}
			}
			for range 5 {
				commit(300)
				w.resolve(1, 2, 3) // The first range holds the checkpoint, so these spill.
				for _, r := range readers[4:] {
					r.drain()
				}
				w.settle()
			}
			for _, r := range readers {
				r.mustReach(w.now)
			}
		})
	}
	for _, dir := range []string{"log", "spill", "spool"} {
		if failed[dir] == 0 {
			t.Errorf("no read of the %s failed", dir)
		}
	}
}

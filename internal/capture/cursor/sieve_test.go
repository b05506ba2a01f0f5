package cursor

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/span"
)

// countedFS counts the bytes that are read from its files.
type countedFS struct {
	vfs.FS
	read *atomic.Int64
}

type countedFile struct {
	vfs.File
	read *atomic.Int64
}

func (fs countedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return countedFile{f, fs.read}, err
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.read.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

const tenants = 100

// longTenant is longer than an index's directory keeps.
func longTenant(i int) string { return fmt.Sprintf("b%s/%02d/", strings.Repeat("x", 60), i) }
func tenant(i int) string     { return fmt.Sprintf("a/%02d/", i) }

func tenantsWorld(t *testing.T) (w *world, read *atomic.Int64) {
	w, read = newWorld(t, 8<<20), new(atomic.Int64)
	w.must(w.shard.Close())
	w.cfg.FS, w.cfg.PendingBytes = countedFS{w.fs, read}, 1<<20
	w.open()
	return w, read
}

func (w *world) tenantsWrite(transactions int) {
	for i := range transactions {
		w.commit(170, fmt.Sprint(tenant(i%tenants), i), fmt.Sprint(longTenant(i*7%tenants), i))
		if i%5 == 0 {
			w.settle()
		}
	}
	w.settle()
}

func narrowRequests(i int) []Request {
	return []Request{
		{Keys: prefixes(tenant(i))}, {Keys: prefixes(tenant(i), tenant(i+40))}, {Partition: change.Partition{Index: uint32(i), Of: tenants}},
		{Keys: prefixes("a"), Partition: change.Partition{Index: uint32(i), Of: 64}},
	}
}

func TestNarrowReadersThatGoBackReadLittleOfTheLog(t *testing.T) {
	t.Parallel()
	w, read := tenantsWorld(t)
	from := w.now
	w.tenantsWrite(8000)
	w.read(Request{From: from, Keys: prefixes(longTenant(3))}).mustReach(w.now) // It has the indexes built.
	size := w.shard.Stats().Log.Bytes
	for _, req := range narrowRequests(7) {
		read.Store(0)
		req.From = from
		if w.read(req).mustReach(w.now); read.Load() > size/3 || w.scans > 0 {
			t.Errorf("%+v read %d of the log's %d bytes, and scanned the stores %d times", req, read.Load(), size, w.scans)
		}
	}
}

func TestNarrowReadersThatHaveStalledReadOnlyTheirOwnChanges(t *testing.T) {
	t.Parallel()
	w, read := tenantsWorld(t)
	var readers []*reader
	for i := range 30 {
		for _, req := range narrowRequests(i) {
			req.From = w.now
			readers = append(readers, w.read(req).drain())
		}
	}
	w.tenantsWrite(1000)
	readers[0].mustReach(w.now)
	read.Store(0)
	for _, r := range readers {
		r.mustReach(w.now)
	}
	if size := w.shard.Stats().Log.Bytes; read.Load() > 5*size {
		t.Errorf("%d readers read %d bytes of a log of %d", len(readers), read.Load(), size)
	}
}

func TestAReaderWhoseInboxOverflowsMissesNothing(t *testing.T) {
	t.Parallel()
	w, _ := tenantsWorld(t)
	r := w.read(Request{From: w.now, Keys: prefixes("a")}).drain()
	for i := range 3 * log.MaxRefs / 2 {
		w.commit(1, fmt.Sprint("a", i), fmt.Sprint("a/", i), "b")
	}
	w.settle()
	r.mustReach(w.now)
	w.tenantsWrite(100)
	r.mustReach(w.now)
}

func TestIndexesThatAreDamagedOrForgottenCostNoChangeAndKeepNoKey(t *testing.T) {
	t.Parallel()
	w, _ := tenantsWorld(t)
	from, rng := w.now, chance.Of(t)
	w.tenantsWrite(4000)
	for i := range 10 {
		for _, req := range narrowRequests(i) {
			req.From = from
			w.read(req).mustReach(w.now)
		}
		w.damage(rng, "log", true)
	}
	w.must(w.shard.Forget(w.now))
	names, err := w.fs.List("feed/log")
	if w.must(err); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".idx") }) {
		t.Errorf("the log still has %v", names)
	}
}

func TestRoutesFindExactlyThoseThatWantAKey(t *testing.T) {
	t.Parallel()
	rng := chance.Of(t)
	key := func() []byte { return fmt.Append(nil, rng.IntN(200))[:1] }
	longKey := func() []byte { return fmt.Append(nil, rng.IntN(300)) }
	var table routes
	var all []*stream
	for range 3000 {
		if i := rng.IntN(120); i < len(all) {
			table.remove(all[i].filter, all[i])
			all = slices.Delete(all, i, i+1)
		} else {
			keys := []span.Set{{}, span.Prefixes(key(), longKey()), span.Only(span.Span{Start: longKey(), End: longKey()}), span.Only(span.Span{Start: longKey()})}
			in := &stream{filter: log.Filter{Keys: keys[rng.IntN(len(keys))]}}
			if of := rng.Uint32N(5); of > 1 {
				in.filter.Partition = change.Partition{Index: rng.Uint32N(of), Of: of}
			}
			table.add(in.filter, in)
			all = append(all, in)
		}
		k, wanting := longKey(), 0
		found := table.match(k, nil)
		for _, in := range all {
			if in.filter.Keys.Contains(k) && in.filter.Partition.Contains(k) {
				if wanting++; !slices.Contains(found, in) {
					t.Fatalf("%q is not routed to %+v", k, in.filter)
				}
			}
		}
		if len(found) != wanting {
			t.Fatalf("%q is routed to %d, and %d want it", k, len(found), wanting)
		}
	}
}

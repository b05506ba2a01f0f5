package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// tinySizes make the few kilobytes of a run take the paths that gigabytes take in production.
var tinySizes = engine.Sizes{
	LogFileBytes: 4 << 10, MemTableBytes: 256 << 10, SeparateValueBytes: 30, StagedInMemoryBytes: 600, OverlayBytes: 4 << 10,
	L0CompactionThreshold: 3,
}

// A disk is a store's engine. Usually that is only the model. In [RunOnPebble], every write
// goes to the real engine too and every read comes from it, and the model says what it may
// hold after a power cut.
type disk struct {
	engine.Engine // Nil until the disk is opened.
	w             *world
	model         *engine.Memory
	incarnation   uint64 // Of the last start from this disk, or from the one that it is a copy of.

	files  *crashfs.FS    // Nil in a run without the real engine.
	pebble *engine.Pebble // Nil unless it is open.
	// allowed holds, from a power cut until the next start, the state at the last sync and
	// after each later group. The real engine must recover to one of them.
	allowed []*engine.Memory
}

func (w *world) newDisk() *disk {
	d := &disk{w: w, model: engine.NewMemory()}
	if w.powerCuts != nil {
		d.files = crashfs.New()
	}
	return d
}

// open must precede any use of the engine.
func (d *disk) open() {
	if d.files == nil {
		d.Engine = d.model
		return
	}
	var err error
	d.pebble, err = engine.OpenPebble(engine.PebbleConfig{Dir: "/data", FS: d.files, Log: slog.New(slog.DiscardHandler), Fatal: must, Sizes: tinySizes})
	must(err)
	d.w.stops = append(d.w.stops, d.close)
	if d.allowed != nil {
		d.model, d.allowed = d.recovered(), nil
	}
	d.Engine = mirror{d.pebble, d.model}
}

// recovered returns the allowed state that the real engine has come back in.
func (d *disk) recovered() *engine.Memory {
	d.w.count("pebble: recoveries", 1)
	found := digest(d.pebble)
	for kept, state := range slices.Backward(d.allowed) {
		if digest(state) == found {
			d.w.count("pebble: unsynced groups lost", len(d.allowed)-1-kept)
			return state.Crash(0) // A copy of this disk may have the same allowed states, so none may be written to.
		}
	}
	object("after a power cut, the engine holds neither its last sync nor any of the %d groups after that", len(d.allowed)-1)
	return nil
}

// digest covers the keys that both engines have, and the Raft log.
func digest(e engine.Engine) uint64 {
	h := xxhash.New()
	it := e.Iter(engine.Bounds{Lower: []byte{engine.LockPrefix}, Upper: []byte{0xff}})
	for ok := it.First(); ok; ok = it.Next() {
		fmt.Fprintf(h, "%q=%q,", it.Key(), it.Value())
	}
	must(it.Close())
	must(e.Records(func(n uint64, record []byte) error {
		_, err := fmt.Fprintf(h, "%d=%q,", n, record)
		return err
	}))
	return h.Sum64()
}

func (d *disk) close() {
	if d.pebble == nil {
		return
	}
	metrics := d.pebble.DB().Metrics()
	d.w.count("pebble: flushes", int(metrics.Flush.Count))
	d.w.count("pebble: compactions", int(metrics.Compact.Count))
	d.w.count("pebble: ingestions", int(metrics.Ingest.Count))
	_ = d.pebble.Close() // It complains of the views that a crashed store left open.
	d.pebble = nil
}

// Crash returns the disk as a power cut would leave it, and leaves d as it is. The model
// keeps so many of its unsynced groups. The real engine keeps what happens to be in its files.
func (d *disk) Crash(kept int) *disk {
	after := &disk{w: d.w, model: d.model.Crash(kept), incarnation: d.incarnation, allowed: d.allowed}
	if d.files == nil {
		return after
	}
	dice := d.w.powerCuts
	if d.pebble != nil {
		for groups := range d.model.Unsynced() + 1 {
			after.allowed = append(after.allowed, d.model.Crash(groups))
		}
		// The power goes just after a flush, during one, or whenever.
		switch dice.IntN(3) {
		case 0:
			must(d.pebble.DB().Flush())
		case 1:
			_, err := d.pebble.DB().AsyncFlush()
			must(err)
			time.Sleep(time.Duration(dice.IntN(600)) * time.Microsecond)
		}
	}
	after.files = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * dice.IntN(3), RNG: dice})
	return after
}

// A mirror reads from the real engine, and writes to the model as well.
type mirror struct {
	engine.Engine
	model *engine.Memory
}

func (m mirror) Set(key, value []byte) {
	m.Engine.Set(key, value)
	m.model.Set(key, value)
}

func (m mirror) Delete(key []byte) {
	m.Engine.Delete(key)
	m.model.Delete(key)
}

func (m mirror) DeleteRange(b engine.Bounds) {
	m.Engine.DeleteRange(b)
	m.model.DeleteRange(b)
}

func (m mirror) Append(n uint64, record []byte) {
	m.Engine.Append(n, record)
	m.model.Append(n, record)
}

func (m mirror) Truncate() {
	m.Engine.Truncate()
	m.model.Truncate()
}

func (m mirror) Commit() {
	m.Engine.Commit()
	m.model.Commit()
}

func (m mirror) Sync() func() {
	wait, waitForModel := m.Engine.Sync(), m.model.Sync()
	return func() {
		wait()
		waitForModel()
	}
}

func (m mirror) NewStage(bounds ...engine.Bounds) engine.Stage {
	return mirroredStage{m.Engine.NewStage(bounds...), m.model.NewStage(bounds...)}
}

func (m mirror) Install(s engine.Stage, others []engine.Pair) {
	stage := s.(mirroredStage)
	m.Engine.Install(stage.Stage, others)
	m.model.Install(stage.model, others)
}

// The model's stage has nothing to finish or discard.
type mirroredStage struct {
	engine.Stage
	model engine.Stage
}

func (s mirroredStage) Set(key, value []byte) error {
	return errors.Join(s.Stage.Set(key, value), s.model.Set(key, value))
}

package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func versionKey(row, version int) []byte {
	return append(fmt.Appendf(nil, "v%06d\x00\x01", row), byte(version))
}

func TestASearchForOneKeyReadsABlockOnlyInTheLevelThatHasIt(t *testing.T) {
	const rows, levels, searches = 20_000, 5, 200
	e := open(t, vfs.NewMem())
	for level := range levels {
		for row := level; row < rows; row += levels + 1 {
			e.Set(versionKey(row, 1), make([]byte, 250))
		}
		e.Commit()
		check(t, e.DB().Flush())
	}
	for level, present := range map[int]bool{0: true, levels: false} {
		it := e.Iter(Prefixed(VersionPrefix))
		for i := range searches {
			row := i*7919%(rows/(levels+1))*(levels+1) + level
			if it.SetBounds(versionKey(row, 0), versionKey(row, 9)); it.SeekLT(versionKey(row, 9)) != present {
				t.Fatalf("row %d: want %t", row, present)
			}
		}
		stats, most := it.(strictIterator).Stats(), uint64(searches/4)
		if present {
			most += searches
		}
		if blocks := stats.InternalStats.BlockBytes / (8 << 10); blocks > most {
			t.Errorf("%d searches read %d blocks, with the keys present: %t", searches, blocks, present)
		}
		check(t, it.Close())
	}
}

// Pebble takes short cuts when bounds move a little, and must not be misled by blocks that were skipped for the last key.
func TestAnIteratorThatMovesFromKeyToKeySeesWhatTheModelDoes(t *testing.T) {
	const rows = 1500
	e, model, random := open(t, vfs.NewMem()), NewMemory(), rand.New(rand.NewPCG(1, 2))
	e.cfg.Sizes.StagedInMemoryBytes = 1
	collectors := e.opts.BlockPropertyCollectors
	for round := range 8 {
		for range 1000 {
			row, kind := random.IntN(rows), random.IntN(300)
			key, value := versionKey(row, 1+random.IntN(4)), bytes.Repeat([]byte{byte(round)}, random.IntN(500))
			for _, to := range []Engine{e, model} {
				switch {
				case kind == 0:
					to.DeleteRange(Bounds{Lower: key, Upper: versionKey(row+3, 0)})
				case kind < 80:
					to.Delete(key)
				default:
					to.Set(key, value)
				}
			}
		}
		e.Commit()
		model.Commit()
		if check(t, e.DB().Flush()); round == 3 {
			e.Compact(t.Context())
		}
		// Every other ingested table has no filters, like those of older builds. Pebble has its own copy of the options.
		e.opts.BlockPropertyCollectors = collectors[:1+round%2]
		first := random.IntN(rows)
		for _, to := range []Engine{e, model} { // This cuts a piece out of the tables that it overlaps.
			stage := to.NewStage(Bounds{Lower: versionKey(first, 0), Upper: versionKey(first+200, 0)})
			for row := first; row < first+200; row += 2 {
				check(t, stage.Set(versionKey(row, 2), make([]byte, 300)))
			}
			check(t, stage.Finish())
			to.Install(stage, []Pair{{[]byte{MetaPrefix}, nil}})
		}
		e.DB()
		got, want := e.Iter(Prefixed(VersionPrefix)), model.Iter(Prefixed(VersionPrefix))
		for i, row := 0, 0; i < 5000; i++ {
			row = (rows + row + []int{-30, -2, -1, 0, 1, 1, 2, 31}[random.IntN(8)]) % rows
			lower, upper, back := versionKey(row, random.IntN(3)), versionKey(row+random.IntN(8)/7*5, 3+random.IntN(3)), random.IntN(2) == 0
			read := func(it Iterator) (all []byte) {
				it.SetBounds(lower, upper)
				seek, from, step := it.SeekGE, lower, it.Next
				if back {
					seek, from, step = it.SeekLT, upper, it.Prev
				}
				for ok := seek(from); ok; ok = step() {
					all = append(append(all, it.Key()...), it.Value()...)
				}
				return all
			}
			if !bytes.Equal(read(got), read(want)) {
				t.Fatalf("round %d: from %q to %q, backward: %t", round, lower, upper, back)
			}
		}
		check(t, got.Close())
	}
	if e.DB().Metrics().NumVirtual() == 0 {
		t.Error("no table has been cut, so that is not tested")
	}
}

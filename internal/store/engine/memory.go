package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/google/btree"
)

type tree = btree.BTreeG[Pair]

// Memory is an Engine that can lose power on request. Its iterators skip every
// version that their bounds let them, so nothing comes to rely on seeing one.
type Memory struct {
	writing *tree
	// groups holds the state after each commit, from the last that is durable.
	groups  []*tree
	durable int // How many commits precede groups[0].
}

// NewMemory returns an empty engine.
func NewMemory() *Memory {
	return memoryOf(btree.NewG(4, func(a, b Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 }))
}

func memoryOf(t *tree) *Memory { return &Memory{writing: t.Clone(), groups: []*tree{t}} }

// Unsynced returns how many committed groups a crash could lose.
func (m *Memory) Unsynced() int { return len(m.groups) - 1 }

// Crash returns the engine as a restart finds it, if the first kept of the
// unsynced groups reached the disk. It leaves m as it is.
func (m *Memory) Crash(kept int) *Memory { return memoryOf(m.groups[kept]) }

// Set implements Engine.
func (m *Memory) Set(key, value []byte) {
	m.writing.ReplaceOrInsert(Pair{bytes.Clone(key), bytes.Clone(value)})
}

// Delete implements Engine.
func (m *Memory) Delete(key []byte) { m.writing.Delete(Pair{Key: key}) }

// DeleteRange implements Engine.
func (m *Memory) DeleteRange(b Bounds) {
	m.writing.Clone().AscendRange(Pair{Key: b.Lower}, Pair{Key: b.Upper}, func(p Pair) bool {
		m.writing.Delete(p)
		return true
	})
}

// Append implements Engine.
func (m *Memory) Append(n uint64, record []byte) {
	m.Set(binary.BigEndian.AppendUint64([]byte{journalPrefix}, n), record)
}

// Truncate implements Engine.
func (m *Memory) Truncate() { m.DeleteRange(Prefixed(journalPrefix)) }

// Records implements Engine.
func (m *Memory) Records(visit func(n uint64, record []byte) error) (err error) {
	it := m.Iter(Prefixed(journalPrefix))
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = visit(binary.BigEndian.Uint64(it.Key()[1:]), it.Value())
	}
	return err
}

// Commit implements Engine.
func (m *Memory) Commit() { m.groups = append(m.groups, m.writing.Clone()) }

// Sync implements Engine. Here the function must not race with the writer.
func (m *Memory) Sync() func() {
	m.Commit()
	upTo := m.durable + m.Unsynced()
	return func() {
		if upTo > m.durable {
			m.groups, m.durable = m.groups[upTo-m.durable:], upTo
		}
	}
}

// NewStage implements Engine.
func (m *Memory) NewStage(bounds ...Bounds) Stage { return &buffer{bounds: bounds} }

// Install implements Engine.
func (m *Memory) Install(s Stage, others []Pair) {
	m.Commit()
	s.(*buffer).install(m, others)
}

// Iter implements Reader.
func (m *Memory) Iter(b Bounds) Iterator { return m.View().Iter(b) }

// View implements Engine.
func (m *Memory) View() View { return memoryView{m.groups[len(m.groups)-1]} }

type memoryView struct{ tree *tree }

func (v memoryView) Iter(b Bounds) Iterator { return &memoryIter{tree: v.tree, bounds: b} }
func (memoryView) Close()                   {}

type memoryIter struct {
	tree   *tree
	bounds Bounds
	at     Pair
}

func (it *memoryIter) First() bool   { return it.SeekGE(it.bounds.Lower) }
func (it *memoryIter) Next() bool    { return it.seek(it.tree.AscendGreaterOrEqual, it.at.Key, it.at.Key) }
func (it *memoryIter) Prev() bool    { return it.SeekLT(it.at.Key) }
func (it *memoryIter) Key() []byte   { return it.at.Key }
func (it *memoryIter) Value() []byte { return it.at.Value }
func (it *memoryIter) ValueLen() int { return len(it.at.Value) }
func (*memoryIter) Stepped() int     { return 0 }
func (*memoryIter) Error() error     { return nil }
func (it *memoryIter) Close() error  { return nil }

func (it *memoryIter) SetBounds(lower, upper []byte) { it.bounds.Lower, it.bounds.Upper = lower, upper }

func (it *memoryIter) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.bounds.Lower) < 0 {
		key = it.bounds.Lower
	}
	return it.seek(it.tree.AscendGreaterOrEqual, key, nil)
}

func (it *memoryIter) SeekLT(key []byte) bool {
	if bytes.Compare(key, it.bounds.Upper) > 0 {
		key = it.bounds.Upper
	}
	return it.seek(it.tree.DescendLessOrEqual, key, key)
}

func (it *memoryIter) seek(walk func(Pair, btree.ItemIteratorG[Pair]), from, except []byte) (found bool) {
	b := it.bounds
	walk(Pair{Key: from}, func(p Pair) bool {
		if bytes.Equal(p.Key, except) {
			return true
		}
		if !b.Contains(p.Key) {
			return false
		}
		if ts, ok := versionTS(p.Key); ok && b.Until != 0 && (ts <= b.After || ts > b.Until) {
			return true
		}
		it.at, found = p, true
		return false
	})
	return found
}

package logstore

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// A Journal is the engine, with all ranges' new entries gathered into one record
// for each group of writes. So one sync serves all ranges, and one truncation too.
//
// Applying an entry writes only its versions. The replica's record and locks are
// saved now and then, after which the journal before that point is deleted.
//
// Reading commits the current group, so never read in the middle of saving.
type Journal struct {
	engine.Engine
	entries []byte // For the next record.
	changed bool
	// Last numbers the last record. Each sync writes one, so it counts synced writes.
	Last     uint64
	NewBytes int // Since the replicas were last saved.
}

// Add journals entries. The commit index goes with them so that no replica wakes
// with two changes of members in its log and neither known to be committed.
func (j *Journal) Add(rangeID, commit uint64, entries []*raftpb.Entry) {
	j.entries = AppendEntries(wire.AppendUints(j.entries, rangeID, commit, entries[0].GetIndex()-1), entries)
}

func (j *Journal) writeRecord() {
	j.Last++
	j.Append(j.Last, j.entries)
	j.NewBytes += len(j.entries)
	if j.entries, j.changed = j.entries[:0], false; cap(j.entries) > wire.MaxKeptBufferBytes {
		j.entries = nil
	}
}

func (j *Journal) Set(key, value []byte) { j.changed = true; j.Engine.Set(key, value) }

func (j *Journal) Delete(key []byte) { j.changed = true; j.Engine.Delete(key) }

func (j *Journal) DeleteRange(b engine.Bounds) { j.changed = true; j.Engine.DeleteRange(b) }

// Commit writes the record too: no effect of an entry may reach the disk before it.
func (j *Journal) Commit() {
	if len(j.entries) > 0 {
		j.writeRecord()
	} else if !j.changed {
		return
	}
	j.changed = false
	j.Engine.Commit()
}

func (j *Journal) Sync() func() {
	j.writeRecord()
	return j.Engine.Sync()
}

func (j *Journal) Iter(b engine.Bounds) engine.Iterator { j.Commit(); return j.Engine.Iter(b) }

func (j *Journal) View() engine.View { j.Commit(); return j.Engine.View() }

// Restart empties the journal. save must write the replicas that needed it, and Add the entries
// that they have yet to apply. All of that is one group of writes.
func (j *Journal) Restart(save func()) {
	j.Commit()
	j.Truncate()
	save()
	j.writeRecord() // Even if empty: its number is the count of synced writes.
	j.Engine.Commit()
	j.NewBytes = 0
}

// Replay visits what each call of Add was given, oldest first, with the number of its record.
func (j *Journal) Replay(visit func(record, rangeID, commit uint64, entries []*raftpb.Entry) error) error {
	return j.Records(func(n uint64, record []byte) error {
		j.Last = n
		in := wire.NewReader(record)
		for in.More() {
			rangeID, commit := in.Uint(), in.Uint()
			if entries := ReadEntries(&in, in.Uint()); in.Err() == nil && len(entries) > 0 {
				if err := visit(n, rangeID, commit, entries); err != nil {
					return err
				}
			}
		}
		return in.Err()
	})
}

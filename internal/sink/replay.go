package sink

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
)

const (
	// A replay moves the dead-letter file to this suffix first, so that what is
	// refused again starts a new file.
	replayingSuffix = ".replaying"

	// Letters are looked up in the store, and written, in runs of this size.
	maxReplayLetters = 256
	maxReplayBytes   = 8 << 20
	lookupsAtOnce    = 16
)

// replay writes the dead letters to the destination, under the checkpoint that
// it already has. The commit also stores the file's hash, so that a sink that
// dies before it has put the file away does not write the letters twice.
func (r *runner) replay(ctx context.Context, w Writer, p Progress) (Progress, error) {
	path := r.cfg.DeadLetter + replayingSuffix
	_, err := os.Stat(path)
	interrupted := !errors.Is(err, fs.ErrNotExist)
	if !interrupted && !r.replayWanted {
		return p, nil
	}
	if p.Loading {
		r.cfg.Log.Warn("no dead letter is replayed until the snapshot is in; start the sink with --replay again then")
		r.replayWanted = false
		return p, nil
	}
	if !interrupted {
		if err := r.deadLetters.moveTo(path, r.cfg.Consumer(), p); err != nil {
			return p, Fatal(fmt.Errorf("set the dead-letter file aside for its replay: %w", err))
		}
	}
	letters, err := r.indexLetters(path, p)
	if err != nil {
		return p, Fatal(fmt.Errorf("%s: %w", path, err))
	}
	switch {
	case r.destination.Needs().KeepsRefused:
		r.cfg.Log.Info("there is nothing to replay, since this destination already holds the changes that it lists")
	case letters.hash != p.Replayed && len(letters.lines) > 0:
		if err := r.writeLetters(ctx, w, p, letters); err != nil {
			return p, err
		}
		p.Replayed = letters.hash
		if err := w.Commit(ctx, p); err != nil {
			return p, err
		}
	}
	r.replayWanted = false
	if letters.empty {
		err = os.Remove(path)
	} else {
		err = os.Rename(path, r.cfg.DeadLetter+".replayed-"+letters.hash[:8])
	}
	if err = errors.Join(err, SyncDir(filepath.Dir(path))); err != nil {
		return p, Fatal(fmt.Errorf("put the replayed file away: %w", err))
	}
	return p, nil
}

// A letterIndex is what a replay keeps in memory: the keys, but not the values.
type letterIndex struct {
	path, hash string
	empty      bool // Whether the file has no letter at all.
	// lines has the numbers of the lines to replay, in order.
	lines []int
	// latest has the timestamp of each key's last letter.
	latest map[string]client.Timestamp
}

// indexLetters picks the letters whose changes the destination lacks. A letter
// that the progress had not passed when the sink next connected is not among
// them: the feed brought its change again, to be taken or to get a new letter.
func (r *runner) indexLetters(path string, p Progress) (letterIndex, error) {
	type numbered struct {
		client.Change
		line int
	}
	var kept []numbered
	keepCovered := func(by Progress) {
		kept = slices.DeleteFunc(kept, func(n numbered) bool { return !by.Covers(n.Change) })
	}
	hash, empty := sha256.New(), true
	err := eachLine(path, hash, func(number int, l line) error {
		if l.Type == resumedType && l.Sink == r.cfg.Consumer() {
			keepCovered(Progress{Checkpoint: l.Checkpoint, Loading: l.Loading, LoadedThrough: l.LoadedThrough})
			return nil
		}
		c := l.change(p.Start)
		empty = false
		if l.Type == resumedType || !selects(r.cfg.Keys, c.Key) {
			return fmt.Errorf("line %d is another sink's; give each sink and partition a dead-letter file of its own", number)
		}
		if c.Row || c.TS > p.Start { // An earlier one was meant for a destination that this one replaced.
			c.Value = nil
			kept = append(kept, numbered{c, number})
		}
		return nil
	})
	keepCovered(p)
	index := letterIndex{path: path, hash: fmt.Sprintf("%x", hash.Sum(nil)), empty: empty, latest: map[string]client.Timestamp{}}
	type version struct {
		key string
		ts  client.Timestamp
	}
	seen := map[version]bool{}
	for _, n := range kept {
		if v := (version{string(n.Key), n.TS}); !seen[v] {
			seen[v], index.latest[v.key], index.lines = true, max(index.latest[v.key], n.TS), append(index.lines, n.line)
		}
	}
	return index, err
}

func selects(keys client.Keys, key []byte) bool {
	prefixes := keys.AllPrefixes()
	hasPrefix := len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
	return hasPrefix && keys.Partition.Contains(key) && bytes.Compare(key, keys.Start) >= 0 && (len(keys.End) == 0 || bytes.Compare(key, keys.End) < 0)
}

func (r *runner) writeLetters(ctx context.Context, w Writer, p Progress, letters letterIndex) error {
	var run []client.Change
	var runBytes, written int
	var failure error // Of the destination or the feed, and not of the file.
	flush := func() error {
		run, failure = r.dropSuperseded(ctx, p, letters, run)
		if failure == nil && len(run) > 0 {
			failure = w.Write(ctx, run)
		}
		run, runBytes, written = nil, 0, written+len(run)
		return failure
	}
	err := eachLine(letters.path, io.Discard, func(number int, l line) error {
		if _, wanted := slices.BinarySearch(letters.lines, number); !wanted {
			return nil
		}
		c := l.change(p.Start)
		run, runBytes = append(run, c), runBytes+len(c.Value)
		if len(run) < maxReplayLetters && runBytes < maxReplayBytes && number != letters.lines[len(letters.lines)-1] {
			return nil
		}
		return flush()
	})
	if failure != nil {
		return failure
	}
	if err != nil {
		return Fatal(fmt.Errorf("%s: %w", letters.path, err))
	}
	r.cfg.Log.Info("replaying dead letters", "letters", len(letters.lines), "superseded", len(letters.lines)-written)
	return nil
}

// dropSuperseded keeps the letters that are what the store has at the
// checkpoint. Any other would overwrite a later version, or revive a deleted key.
func (r *runner) dropSuperseded(ctx context.Context, p Progress, letters letterIndex, run []client.Change) ([]client.Change, error) {
	current := make([]bool, len(run))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for i, c := range run {
		if c.TS == letters.latest[string(c.Key)] {
			lookups.Go(func() error {
				value, found, err := r.lookUp(ctx, p, c.Key)
				current[i] = found != c.Delete && bytes.Equal(value, c.Value)
				return err
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, Fatal(fmt.Errorf("look up a dead letter's key: %w", err))
	}
	var kept []client.Change
	for i, c := range run {
		if current[i] {
			kept = append(kept, c)
		}
	}
	return kept, nil
}

func (r *runner) lookUp(ctx context.Context, p Progress, key []byte) (value []byte, found bool, err error) {
	only := client.Keys{Start: key, End: append(slices.Clone(key), 0)}
	snapshot, err := r.read(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: &p.Checkpoint, Keys: only, Snapshot: true})
	if err != nil {
		return nil, false, err
	}
	defer snapshot.Close()
	for {
		b, err := snapshot.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil, false, nil
		}
		if err != nil {
			return nil, false, err
		}
		for row := range b.All() {
			return row.Value, true, nil
		}
	}
}

// eachLine visits the lines of a dead-letter file, and copies its bytes to also.
func eachLine(path string, also io.Writer, visit func(number int, l line) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewReader(io.TeeReader(file, also))
	for number := 1; ; number++ {
		text, readErr := lines.ReadBytes('\n')
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		var l line
		// A line that is cut short was torn by a crash, before any progress passed its change.
		switch err := json.NewDecoder(bytes.NewReader(bytes.TrimSpace(text))).Decode(&l); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		case err != nil || !l.valid():
			return errors.Join(fmt.Errorf("line %d is not a dead letter; correct or remove it", number), err)
		default:
			if err := visit(number, l); err != nil {
				return err
			}
		}
		if readErr != nil {
			return nil
		}
	}
}

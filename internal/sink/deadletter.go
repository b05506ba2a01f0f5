package sink

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
)

// deadLetters is the file of refused changes, one line of JSON each. It is
// synced before any progress that passes them is stored, so a change is listed
// at least once. After a crash it may be listed again.
type deadLetters struct {
	path string

	mu   sync.Mutex
	file *os.File
	// checkedBytes is the size at which noteResumed last read the file.
	checkedBytes int64
}

func openDeadLetters(path string) (*deadLetters, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the dead-letter file: %w", err)
	}
	if err = endLastLine(file); err == nil {
		err = SyncDir(filepath.Dir(path))
	}
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("open the dead-letter file: %w", err)
	}
	return &deadLetters{path: path, file: file}, nil
}

// endLastLine keeps a line that a crash tore from spoiling the next one.
func endLastLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var last [1]byte
	if _, err = file.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// add appends a change and syncs it. Refusals are rare enough to afford that,
// and a Writer may then commit as soon as Refuse has returned.
func (d *deadLetters) add(c client.Change, reason error) error {
	text := AppendChange([]byte{'{'}, c)
	text = ndjson.AppendField(append(text, ','), "reason", []byte(reason.Error()))
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.appendLine(append(text, '}'))
}

func (d *deadLetters) appendLine(text []byte) error {
	if _, err := d.file.Write(append(text, '\n')); err != nil {
		return err
	}
	return d.file.Sync()
}

const resumedType = "resumed"

// A line is a letter, or a note of where the sink resumed.
type line struct {
	Type string `json:"type"`

	TS          client.Timestamp `json:"ts,omitzero"`
	Op          string           `json:"op,omitzero"`
	Key         *string          `json:"key,omitzero"`
	KeyBase64   []byte           `json:"key_base64,omitzero"`
	Value       *string          `json:"value,omitzero"`
	ValueBase64 []byte           `json:"value_base64,omitzero"`

	Sink          string           `json:"sink,omitzero"`
	Copy          string           `json:"copy,omitzero"`
	Checkpoint    client.Timestamp `json:"checkpoint,omitzero"`
	Loading       bool             `json:"loading,omitzero"`
	LoadedThrough []byte           `json:"loaded_through,omitzero"`
}

func (l line) valid() bool {
	hasKey, hasValue := l.Key != nil || l.KeyBase64 != nil, l.Value != nil || l.ValueBase64 != nil
	isChange := l.Type == "change" && l.TS != 0 && (l.Op == "put" && hasValue || l.Op == "delete" && !hasValue)
	return l.Type == resumedType || hasKey && (isChange || l.Type == "row" && hasValue)
}

// change returns a letter's change. A row has the timestamp of the sink's snapshot.
func (l line) change(snapshot client.Timestamp) client.Change {
	c := client.Change{TS: l.TS, Key: l.KeyBase64, Value: l.ValueBase64, Delete: l.Op == "delete", Row: l.Type == "row"}
	if l.Key != nil {
		c.Key = []byte(*l.Key)
	}
	if l.Value != nil {
		c.Value = []byte(*l.Value)
	}
	if c.Row {
		c.TS = snapshot
	}
	return c
}

// noteResumed records that the feed is about to bring again what p has not
// passed. If the destination takes such a change this time, its earlier letter
// must not be replayed. It writes nothing unless there is such a letter.
func (d *deadLetters) noteResumed(sink string, p Progress) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := d.file.Stat()
	if err != nil || info.Size() == d.checkedBytes {
		return err
	}
	var needed bool
	unreadable := eachLine(d.path, io.Discard, func(_ int, l line) error {
		needed = l.Type != resumedType && (needed || !p.Covers(l.change(p.Start)))
		return nil
	})
	d.checkedBytes = info.Size()
	if !needed && unreadable == nil {
		return nil
	}
	return d.appendNote(sink, p)
}

func (d *deadLetters) appendNote(sink string, p Progress) error {
	text, _ := json.Marshal(line{Type: resumedType, Sink: sink, Copy: p.Owner, Checkpoint: p.Checkpoint, Loading: p.Loading, LoadedThrough: p.LoadedThrough})
	return d.appendLine(text)
}

// moveTo renames the file, and begins an empty one in its place. It ends the
// old one with a note that names this copy, or the same letters refused twice
// would make two files with one hash, and the second would count as replayed.
func (d *deadLetters) moveTo(path, sink string, p Progress) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.appendNote(sink, p); err != nil {
		return err
	}
	if err := os.Rename(d.path, path); err != nil {
		return err
	}
	fresh, err := openDeadLetters(d.path)
	if err != nil {
		return err
	}
	_ = d.file.Close() // Every line is synced.
	d.file, d.checkedBytes = fresh.file, 0
	return nil
}

func (d *deadLetters) close() { _ = d.file.Close() }

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

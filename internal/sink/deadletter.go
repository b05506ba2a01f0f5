package sink

import (
	"fmt"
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
	mu   sync.Mutex
	file *os.File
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
	return &deadLetters{file: file}, nil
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
	line := AppendChange([]byte{'{'}, c)
	line = ndjson.AppendField(append(line, ','), "reason", []byte(reason.Error()))
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, err := d.file.Write(append(line, '}', '\n')); err != nil {
		return err
	}
	return d.file.Sync()
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

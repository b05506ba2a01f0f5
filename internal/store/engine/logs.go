package engine

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A logFS lets spent write-ahead logs be emptied. Pebble keeps five of them for
// reuse, which in a small store is most of what a collection leaves behind.
type logFS struct {
	vfs.FS
	mu sync.Mutex // Keeps a log from being reused or removed while it is emptied.
}

func (fs *logFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.ReuseForWrite(from, to, category)
}

func (fs *logFS) Remove(name string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Remove(name)
}

func (fs *logFS) empty(name string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, err := fs.Stat(name); err != nil {
		return nil //nolint:nilerr // Pebble has come to it first.
	}
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return f.Close()
}

// emptyLogs flushes, and empties the logs that were there before. Their names
// never come back, and nothing in them is needed again.
func (e *Pebble) emptyLogs() {
	names, err := e.logs.List(e.cfg.Dir)
	e.must(err)
	e.must(e.db.Flush())
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			e.must(e.logs.empty(e.logs.PathJoin(e.cfg.Dir, name)))
		}
	}
}

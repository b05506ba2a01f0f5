package engine

import (
	"bufio"
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteBytes of a new table go to the kernel at a time. Pebble's own buffer has 4 KiB, so it would
// make two system calls for each block, and most pages would be written in two parts. See journal/fewer-turns.md.
const tableWriteBytes = 128 << 10

// A bufferedFile is a table, or a file of values, that is being written. Pebble only
// appends to one, and reads it only after it has synced and closed it.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

// createBuffered creates a file, with a buffer if it is a table or a file of values. The buffer lies beneath a
// [compactedFile], whose refusal would otherwise fail the last sync too. Pebble would then never close the file.
func (fs tableFS) createBuffered(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
		f = bufferedFile{f, bufio.NewWriterSize(f, fs.e.Fitted(tableWriteBytes))}
	}
	return f, err
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f bufferedFile) Sync() error                 { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error             { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                { return cmp.Or(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

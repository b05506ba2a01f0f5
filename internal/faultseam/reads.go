package faultseam

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SlowReads returns files whose reads obey Settings.ReadDelay. Unless the seam is open, those are the given ones.
func SlowReads(files vfs.FS) vfs.FS {
	if os.Getenv(Env) == "" {
		return files
	}
	return slowFS{files}
}

type slowFS struct{ vfs.FS }

func (fs slowFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return slowFile{f}, nil
}

type slowFile struct{ vfs.File }

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	if delay := current().Load().ReadDelay; delay > 0 && readCachedOrWait(f.Fd(), p, offset, delay) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}

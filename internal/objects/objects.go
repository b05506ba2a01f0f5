// Package objects keeps files in a directory or in S3. Each file appears all at once, and is durable once it has.
// Sinks, backups and stores share it.
package objects

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// MaxReadBytes is the size of the largest file that is read into memory.
const MaxReadBytes = 64 << 20

// A Store holds files, each of which appears all at once. Paths use slashes.
type Store interface {
	// Read returns an error that is fs.ErrNotExist if there is no such file. It is for files of at most MaxReadBytes.
	Read(ctx context.Context, path string) ([]byte, error)
	// Open is Read for a file of any size. The caller closes it.
	Open(ctx context.Context, path string) (*os.File, error)
	// List returns the names in a directory, which need not exist, that sort after some name.
	List(ctx context.Context, path, after string) ([]string, error)
	// Sizes is List, with the size of each file.
	Sizes(ctx context.Context, path string) (map[string]int64, error)
	// Spool returns a local file to fill and then create or discard. A crash may leave it
	// behind, until Sweep is called with the same slot.
	Spool(slot string) (*os.File, error)
	Sweep(slot string) error
	// Create makes a spooled file durable at path, all at once. If one is there, the error is fs.ErrExist.
	Create(ctx context.Context, path string, spooled *os.File) error
	// Write is Create for a file that is in memory. A crash may leave a name that begins with a dot beside it.
	Write(ctx context.Context, path string, data []byte) error
	// Move durably puts a file in the place of any that is there. It does nothing if
	// another writer has done so, however late it takes effect. If there is
	// a file at neither path, the error is fs.ErrNotExist. Manifest is the path of the one that lists it.
	Move(ctx context.Context, from, to, manifest string) error
	// Remove does nothing if there is no such file.
	Remove(ctx context.Context, path string) error
}

// Open checks a location, which is a directory or s3://BUCKET/PREFIX. It does not connect. The endpoint is the URL of
// a service other than Amazon's. Place is the same however the location is spelled.
func Open(location, s3Endpoint string) (_ Store, place string, _ error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		b, err := newBucket(rest, s3Endpoint)
		return b, s3Endpoint + " " + path.Clean(rest), err
	}
	if location == "" || strings.Contains(location, "://") || s3Endpoint != "" {
		return nil, "", errors.New("the location must be a directory, or s3://BUCKET/PREFIX; only the latter takes an endpoint")
	}
	place, err := filepath.Abs(location)
	return Directory(location), place, err
}

// OpenPrivate is Open for objects that a directory must keep from all but their owner and group.
func OpenPrivate(location, s3Endpoint string) (_ Store, place string, _ error) {
	store, place, err := Open(location, s3Endpoint)
	if d, ok := store.(*directory); ok {
		d.denied = 0o007
	}
	return store, place, err
}

// Discard is done with a spooled file. It ignores errors: the file has been synced and linked, or is not wanted.
func Discard(spooled *os.File) {
	_ = spooled.Close()
	_ = os.Remove(spooled.Name())
}

// Directory returns the Store of a directory, which need not exist yet.
func Directory(path string) Store { return &directory{root: path} }

// A RefusedError needs a person, as a wrong key, a missing bucket or a directory that has gone does.
type RefusedError struct{ error }

func (e RefusedError) Unwrap() error { return e.error }

var (
	// ErrArchived is in the RefusedError for an object that is there, but that a lifecycle rule has made unreadable.
	ErrArchived = errors.New("the object has been archived, and must be restored before it can be read")
	// ErrTooLarge is in the error for an upload that exceeds a limit of the service, or of a proxy before it.
	ErrTooLarge = errors.New("the upload is too large")
	// ErrTooSlow is in the error for a request that the service, or a proxy before it, has given up on.
	ErrTooSlow = errors.New("the request has timed out")
)

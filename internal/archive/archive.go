// Package archive reads and writes the files of a backup location. It needs no cluster.
//
//	cluster                         the one cluster that the location belongs to
//	ends/NAME.PARTITION.OF/TS       that partition of a log has reached timestamp TS
//	full/TS/begun                   a backup at timestamp TS has begun
//	full/TS/data/XX/RANDOM          the rows of one span, or some transactions' ids
//	full/TS/progress/RANDOM         some spans that are done, while the backup is unfinished
//	full/TS/running/SECONDS         when the command of an unfinished backup was last alive
//	full/TS/index/RANDOM            a page of the manifest
//	full/TS/manifest                written last, and makes the backup complete
//	log/NAME.PARTITION/GROUP/N      the Nth segment of one partition of a log
//	log/NAME.PARTITION/GROUP/N-RANDOM   some of that segment's changes or ids
//	standby/CLUSTER/TS              how far a standby had come at its timestamp TS
//	standby/CLUSTER/forgotten       what is left of a standby whose notes were removed
//	handover/N                      the Nth step in passing the right to write to a standby
//	ids/TS/RANDOM                   some of the transactions' ids that the demotion at TS passes on
//
// # Invariants
//
//   - A file is written once, whole, and never replaced. So two writers cannot damage each other's work.
//   - A file is written after every file that it refers to, and removed before them.
//   - A reference fixes the other file's size and checksum, and for data its count and digest.
//   - A manifest's spans tile all keys, and a partition's segments tile time.
//
// Rows and changes are in the feed's encoding, so the files do not depend on the stores' disk format.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	ownerPath = "cluster"
	// So many requests for small files, and for data files, are under way at once.
	smallFilesAtOnce, dataFilesAtOnce = 32, 8
)

// An Archive is a backup location. It is safe for concurrent use.
type Archive struct {
	files    objects.Store
	location *pb.Location
	place    string
}

// Open checks a location, which is a directory or s3://BUCKET/PREFIX. It does not connect.
func Open(url, s3Endpoint string) (*Archive, error) {
	files, place, err := objects.Open(url, s3Endpoint)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(url, "s3://") {
		url = place // Other processes have other working directories.
	}
	return &Archive{files, &pb.Location{Url: url, S3Endpoint: s3Endpoint}, place}, nil
}

// Location returns what another process needs to open the archive.
func (a *Archive) Location() *pb.Location { return a.location }

// Place is the same however the location is spelled.
func (a *Archive) Place() string { return a.place }

func (a *Archive) String() string { return a.location.Url }

// Cluster returns the id of the cluster that the location belongs to.
func (a *Archive) Cluster(ctx context.Context) (uint64, error) {
	var owner pb.ArchiveOwner
	err := a.read(ctx, ownerPath, &owner)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a backup location: %w", a, err)
	}
	return owner.Cluster, err
}

// Claim makes the location a cluster's, unless it is another's.
func (a *Archive) Claim(ctx context.Context, cluster uint64) error {
	owner, err := a.Cluster(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = a.write(ctx, ownerPath, &pb.ArchiveOwner{Cluster: cluster}); err == nil || errors.Is(err, fs.ErrExist) {
			owner, err = a.Cluster(ctx)
		}
	}
	if err == nil && owner != cluster {
		return &FileError{a.String(), fmt.Errorf("holds the backups of cluster %d, and this is cluster %d: "+
			"give each cluster, a restored one too, a location of its own", owner, cluster)}
	}
	return err
}

// A FileError says that a file is missing, damaged or foreign. Trying again cannot help.
type FileError struct {
	Path string
	// Problem completes a sentence that begins with the path.
	Problem error
}

func (e *FileError) Error() string { return e.Path + " " + e.Problem.Error() }

// Is makes the error for a missing file match fs.ErrNotExist.
func (e *FileError) Is(target error) bool { return target == fs.ErrNotExist && e.Problem == errMissing }

var (
	errMissing = errors.New("is missing")
	errOutside = errors.New("lies outside the location")
)

func (a *Archive) fault(path string, problem error) error {
	return &FileError{strings.TrimSuffix(a.String(), "/") + "/" + path, problem}
}

func (a *Archive) faultf(path, format string, args ...any) error {
	return a.fault(path, fmt.Errorf(format, args...))
}

// IsFinal reports whether an error of this package needs a person. Others, such as those of a network, may pass.
func IsFinal(err error) bool {
	return errors.As(err, new(*FileError)) || errors.As(err, new(objects.RefusedError)) ||
		errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))
}

// each calls f for every item, so many at once, until one fails.
func each[T any](ctx context.Context, atOnce int, items []T, f func(ctx context.Context, i int, item T) error) error {
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for i, item := range items {
		if running.Err() == nil {
			g.Go(func() error { return f(running, i, item) })
		}
	}
	return cmp.Or(g.Wait(), ctx.Err())
}

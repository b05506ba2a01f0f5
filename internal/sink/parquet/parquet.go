package parquet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Config says where to write.
type Config struct {
	Location   string // A directory, or s3://BUCKET/PREFIX.
	S3Endpoint string // The URL of a service other than Amazon's.
	Tables     *tables.Set
}

// validTable keeps a table's directory inside the location.
var validTable = regexp.MustCompile(`^[\w-]+$`)

// A Destination is a directory, or a prefix in a bucket.
type Destination struct {
	objects objects.Store
	place   string
	tables  *tables.Set
	layouts []*layout // For each table.

	backfillFiles int // The most that one manifest replaces.

	inventory inventory
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	for _, t := range cfg.Tables.Tables {
		if !validTable.MatchString(t.Name) {
			return nil, fmt.Errorf("the table's name %q must be letters, digits, dashes or underscores", t.Name)
		}
	}
	store, place, err := objects.Open(cfg.Location, cfg.S3Endpoint)
	if err != nil {
		return nil, err
	}
	d := newDestination(store, cfg.Tables)
	d.place = place
	return d, nil
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.place }

func newDestination(o objects.Store, set *tables.Set) *Destination {
	d := &Destination{objects: o, tables: set, backfillFiles: backfillCommitFiles}
	for _, t := range set.Tables {
		d.layouts = append(d.layouts, newLayout(t))
	}
	return d
}

// Needs implements sink.Destination.
func (d *Destination) Needs() sink.Needs {
	return sink.Needs{Tables: d.tables, Schema: sink.SchemaOf(d.tables, func(t *tables.Table) string { return t.Name }), KeepsRefused: true, KeepsEarlierRows: true}
}

// A Manifest adds files to the destination, and moves the sink's progress.
type Manifest struct {
	// ID is random, and Follows is that of the manifest before. A number alone
	// may be taken twice, by a sink that runs while its location is being restored.
	ID      string `json:"id"`
	Follows string `json:"follows,omitempty"`
	// The files of changes hold all that lie above From and at or below Progress.Checkpoint.
	From   client.Timestamp `json:"from"`
	Count  uint64           `json:"count"` // Of those changes, as in a checkpoint or an audit.
	Digest string           `json:"digest"`
	Files  []File           `json:"files"`
	// Rewritten files replace earlier ones of the same paths and rows, with other typed columns.
	Rewritten []File `json:"rewritten,omitempty"`
	// Tables gives the Columns that all of this partition's files of each table
	// have. A table is absent while only some of its files have been rewritten.
	Tables   map[string]string `json:"tables"`
	Progress sink.Progress     `json:"progress"`
	// Fence is set in a manifest that another partition has written, in this timeline. It only repeats the progress of the one before.
	Fence string `json:"fence,omitempty"`
}

// A File is one Parquet file: a part of one table's snapshot, or of one hour's changes to it.
type File struct {
	Path    string           `json:"path"`           // From the destination's root.
	Hour    string           `json:"hour,omitempty"` // RFC 3339. Absent for the snapshot.
	FirstTS client.Timestamp `json:"first_ts"`
	LastTS  client.Timestamp `json:"last_ts"`
	Count   uint64           `json:"count"`
	Digest  string           `json:"digest"`
	Bytes   int64            `json:"bytes"`
	Table   string           `json:"table"`
	Columns string           `json:"columns"` // A hash of the typed columns' definitions.
	Staged  string           `json:"staged"`  // Where it is until it is committed.
}

func manifestPath(slot string, number uint64) string {
	return fmt.Sprintf("manifests/%s/%020d.json", slot, number)
}

var manifestName = regexp.MustCompile(`^\d{20}\.json$`)

func stagingDirectory(slot string) string { return "_staged/" + slot + "/" }

func stagedManifestPath(slot string, number uint64) string {
	return fmt.Sprintf("%s%d-manifest", stagingDirectory(slot), number)
}

func parseManifest(data []byte, path string) (m Manifest, err error) {
	if err := json.Unmarshal(data, &m); err != nil || m.Progress.Version == 0 {
		return m, sink.Fatal(fmt.Errorf("%s is not a manifest of this sink; restore it, or load a new location", path))
	}
	return m, nil
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	number, last, err := d.readLast(ctx, s.Slot())
	if err == nil && number == 0 {
		err = checkLocation(ctx, d.objects, s.Name)
	}
	if err == nil {
		err = d.checkLast(ctx, s.Slot(), number)
	}
	err = cmp.Or(err, s.Admit(last.Progress))
	var siblings map[uint32]lastRead
	if err == nil {
		siblings, err = d.checkSiblings(ctx, s)
	}
	if err == nil {
		err = d.checkStrays(ctx, s, number, last.Progress.Checkpoint)
	}
	if err != nil {
		return nil, sink.Progress{}, err
	}
	if err := d.objects.Sweep(s.Slot()); err != nil {
		return nil, sink.Progress{}, err
	}
	w := &writer{Destination: d, session: s, number: number + 1, follows: last.ID, stored: last.Progress, uniform: map[string]string{}, open: make([]*openFile, len(d.layouts))}
	w.siblings = siblings
	maps.Copy(w.uniform, last.Tables)
	if number > 0 {
		if err := w.publish(ctx, number, last); err != nil {
			return nil, sink.Progress{}, err
		}
	}
	return w, last.Progress, nil
}

// checkLast refuses a number that only seems the last, because the next manifest is missing. The sink would write another in its place.
func (d *Destination) checkLast(ctx context.Context, slot string, number uint64) error {
	directory, name := path.Split(manifestPath(slot, number))
	later, err := d.objects.List(ctx, directory, name)
	if err != nil || !slices.ContainsFunc(later, manifestName.MatchString) {
		return err
	}
	next := manifestPath(slot, number+1)
	if _, err = d.objects.Read(ctx, next); errors.Is(err, fs.ErrNotExist) { // Otherwise another copy is running.
		return sink.Fatal(fmt.Errorf("%s is missing, and there are later ones; put it back, or load a new location", next))
	}
	return err
}

// readLast returns a partition's last manifest, which may still be staged, and its number, which is zero if there is none.
func (d *Destination) readLast(ctx context.Context, slot string) (uint64, Manifest, error) {
	read := func(n uint64) ([]byte, error) { return d.objects.Read(ctx, manifestPath(slot, n)) }
	number, data, err := lastManifest(read)
	if err != nil {
		return 0, Manifest{}, err
	}
	path := manifestPath(slot, number)
	switch staged, err := d.objects.Read(ctx, stagedManifestPath(slot, number+1)); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return 0, Manifest{}, err
	default:
		// A stale copy can stage a number again once that has been published, so this is looked for afterwards.
		number++
		path = manifestPath(slot, number)
		if data, err = read(number); errors.Is(err, fs.ErrNotExist) {
			data, path = staged, stagedManifestPath(slot, number)
		} else if err != nil {
			return 0, Manifest{}, err
		}
	}
	if number == 0 {
		return 0, Manifest{}, nil
	}
	last, err := parseManifest(data, path)
	return number, last, err
}

// lastManifest finds the highest number that read has, or zero. As there are
// no gaps, it doubles and then halves: about 40 reads for a year of minutes,
// where a listing would take 500 pages. An archived manifest counts, and is an error only if it is the last.
func lastManifest(read func(number uint64) ([]byte, error)) (number uint64, data []byte, archived error) {
	var absent uint64 // The lowest number found missing; zero until one is.
	for absent != number+1 {
		probe := 2*number + 1
		if absent != 0 {
			probe = (number + absent) / 2
		}
		switch found, err := read(probe); {
		case errors.Is(err, fs.ErrNotExist):
			absent = probe
		case err != nil && !errors.Is(err, objects.ErrArchived):
			return 0, nil, err
		default:
			number, data, archived = probe, found, err
		}
	}
	return number, data, archived
}

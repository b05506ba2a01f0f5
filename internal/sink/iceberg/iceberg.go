package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The defaults of a Config.
const (
	DefaultRetain       = time.Hour
	DefaultMaxSnapshots = 100
)

// Config says where to write, and how to log in.
type Config struct {
	Catalog   string // The URL before /v1.
	Warehouse string
	Prefix    string // Of the catalog's paths, if the catalog does not give one.
	Namespace string // With dots between its levels.
	Location  string // Under which new tables go. If it is empty, the catalog chooses.

	Token string
	// Credential is ID:SECRET, which gets a token for Scope from TokenURL.
	Credential, TokenURL, Scope string
	// SigV4 is the AWS service to sign the catalog's requests for.
	SigV4     string
	Transport http.RoundTripper // Nil for the default.

	S3Endpoint string // In place of the one that the catalog gives, or Amazon's.

	// PlainCreation is for a catalog that cannot create a table with a snapshot.
	PlainCreation bool
	// NoTags says that nobody tags or branches the tables, so that a catalog which can lose a tag will do.
	NoTags bool

	// Deletes is EqualityDeletes or NoDeletes. If it is empty, the tables keep what they have, and new ones get the first.
	// NoDeletes lets any engine read them. It is off, since each commit then rewrites every table that has changed. See journal/iceberg-without-deletes.md.
	Deletes string

	// Retain is how long a snapshot and its files are kept after it has been replaced.
	// A table lists at most MaxSnapshots, but keeps the files of the others as long, for the queries that are reading them.
	Retain       time.Duration
	MaxSnapshots int

	Tables *tables.Set
}

type limits struct {
	bufferBytes, fileBytes int // Before compression.
	// Merges of more stored bytes than this queue apart from the others, so that they hold up no short one.
	longMergeBytes int64
	// lastSweep is how long a connection that ends lets its sweep go on, so that a sink that runs only briefly sweeps too.
	lastSweep time.Duration
	// refusals is how long a catalog that has worked may refuse the sink, as it might while it or its keys are being replaced.
	refusals time.Duration
}

// A Destination is a namespace in a catalog.
type Destination struct {
	cfg    Config
	keys   *credentials.Credentials
	limits limits
	// worked says that the catalog has taken a commit from this process, and so the settings are right.
	worked atomic.Bool
	// refusedSince is the time of the first refusal since the last commit, or since any other error.
	refusedSince atomic.Pointer[time.Time]
}

const progressSuffix = "_progress"

var validTable, validNamespace = regexp.MustCompile(`^[a-z0-9_]+$`), regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

var validLocation = regexp.MustCompile(`^(s3a?://|file:///)[^/]`)

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	switch u, err := url.Parse(cfg.Catalog); {
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.RawQuery != "":
		return nil, errors.New("--catalog must look like https://HOST[:PORT][/PATH]")
	case !validNamespace.MatchString(cfg.Namespace):
		return nil, fmt.Errorf("the namespace %q must be letters, digits, dashes or underscores, with dots between its levels", cfg.Namespace)
	case cfg.Location != "" && !validLocation.MatchString(cfg.Location):
		return nil, errors.New("--location must look like s3://BUCKET/PREFIX or file:///PATH")
	case cfg.Credential != "" && !strings.Contains(cfg.Credential, ":"):
		return nil, errors.New("--catalog-credential must look like ID:SECRET")
	case cfg.SigV4 != "" && os.Getenv("AWS_REGION") == "":
		return nil, errors.New("--catalog-sigv4 needs the catalog's region in AWS_REGION")
	case cfg.Retain <= 0:
		return nil, errors.New("--retain must be above zero, and longer than any query")
	case cfg.MaxSnapshots < 2:
		return nil, errors.New("--max-snapshots must be at least 2")
	}
	d := &Destination{cfg: cfg, keys: objects.AmbientKeys(), limits: limits{bufferBytes: 64 << 20, fileBytes: 512 << 20, longMergeBytes: 256 << 20, lastSweep: 5 * time.Second, refusals: 5 * time.Minute}}
	for _, t := range cfg.Tables.Tables {
		if !validTable.MatchString(catalogName(t.Name)) {
			return nil, fmt.Errorf("the table's name %q must be letters, digits, dashes or underscores; its namespace goes in --namespace", t.Name)
		}
	}
	_, err := objects.OpenBucket("any", cfg.S3Endpoint, "", d.keys)
	return d, err
}

// catalogName spells a table's name as every catalog and engine takes it.
func catalogName(name string) string { return strings.ToLower(strings.ReplaceAll(name, "-", "_")) }

// Needs implements sink.Destination.
func (d *Destination) Needs() sink.Needs {
	schema := sink.SchemaOf(d.cfg.Tables, func(t *tables.Table) string { return catalogName(t.Name) })
	return sink.Needs{Tables: d.cfg.Tables, Schema: schema, KeepsRefused: true}
}

// Open implements sink.Destination. It creates nothing, which is left to the first commit.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w := &writer{Destination: d, session: s, strays: map[string]client.Change{}}
	w.life, w.end = context.WithCancel(context.WithoutCancel(ctx))
	if err := w.open(ctx); err != nil {
		w.Close()
		return nil, sink.Progress{}, d.judge(err)
	}
	p := w.own().Progress
	for _, t := range w.byPosition {
		if !slices.Contains(w.tables, t) && s.Retires(p, t.Name) {
			p = s.RetireLost(p, t.Name)
		}
	}
	return w, p, nil
}

func (w *writer) open(ctx context.Context) (err error) {
	for _, t := range w.cfg.Tables.Tables {
		if catalogName(t.Name) == w.progressName() {
			return sink.Fatal(fmt.Errorf("the sink keeps its progress in the table %s; give the sink or that table another name", t.Name))
		}
		w.byPosition = append(w.byPosition, newTable(t))
	}
	w.tables = slices.Clone(w.byPosition)
	if w.catalog, err = connect(ctx, w.cfg, w.keys); err != nil {
		return err
	}
	t, err := w.catalog.load(ctx, w.progressName())
	if err == nil && t != nil {
		w.last, err = w.openLog(ctx, t)
		if shown := t.current().commit(); err == nil && shown > w.last.Number {
			err = w.progress.damaged(w.log.Path(shown), os.ErrNotExist)
		}
	}
	if err != nil {
		return err
	}
	if err := w.session.Admit(w.own().Progress); err != nil {
		return err
	}
	if err := w.leaveDropped(ctx); err != nil {
		return err
	}
	// Even if the sink can go no further, readers then have all that it has committed.
	if err := w.catchUp(ctx); err != nil {
		return err
	}
	w.tables = slices.DeleteFunc(w.tables, func(t *table) bool { return w.own().Progress.LeavesAlone(t.Name) })
	if w.progress != nil { // That has taken long enough for a running copy to go on.
		if w.last, err = w.readLast(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(w.session.Admit(w.own().Progress), w.checkSiblings(), w.eachTable(w.checkEdit))
}

// leaveDropped passes over the tables that retire, and that the user has dropped. Any other may still lack the snapshot of its last changes.
func (w *writer) leaveDropped(ctx context.Context) error {
	for _, t := range w.byPosition {
		if p := w.own().Progress; !p.LeavesAlone(t.Name) && !w.session.Retires(p, t.Name) {
			continue
		}
		if found, err := w.catalog.load(ctx, catalogName(t.Name)); err != nil {
			return err
		} else if found == nil || found.Metadata.UUID != w.last.UUIDs[catalogName(t.Name)] {
			w.tables = slices.DeleteFunc(w.tables, func(other *table) bool { return other == t })
		}
	}
	return nil
}

// checkEdit refuses an edit that would spoil a tag, while the tables file can still be changed back.
func (w *writer) checkEdit(t *table) error {
	if t.storage == nil {
		return nil
	}
	fields := slices.Clone(t.fields)
	assignIDs(fields, w.last.Columns[t.Name], t.found)
	return t.found.Metadata.checkTagsKeepColumns(t.table, fields)
}

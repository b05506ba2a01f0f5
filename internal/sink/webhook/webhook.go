package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Config says where to post, and where to keep the outbox.
type Config struct {
	URL string
	// Secret signs the requests. It is "whsec_" and at least 24 bytes in base64. If it is empty, the outbox keeps one.
	Secret     string
	Outbox     string // A directory, or s3://BUCKET/PREFIX.
	S3Endpoint string
	// Before says whether changes come with their previous values. If it is nil they do not, unless the outbox is from a
	// release that did not record whether they did.
	Before *bool
	Tables *tables.Set
	// Transport, if not nil, carries the requests, as with the user's certificates. Token, if not empty, goes with each as a bearer's.
	Transport http.RoundTripper
	Token     string
	// Reached, if not nil, is shared by the Destinations of one process. It is set once the endpoint has taken a request from any of them.
	Reached *atomic.Bool
}

// A Destination is an endpoint with its outbox.
type Destination struct {
	cfg      Config
	endpoint *endpoint
	objects  objects.Store
	place    string
	before   bool // Whether changes come with their previous values.
}

// A mark names one event.
type mark struct {
	stream string
	event  uint64
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	e, err := newEndpoint(cfg.URL)
	if err == nil && cfg.Secret != "" {
		err = e.setSecret(cfg.Secret)
	}
	if err != nil {
		return nil, err
	}
	if e.token = strings.TrimSpace(cfg.Token); cfg.Transport != nil {
		e.client.Transport = cfg.Transport
	}
	e.reached = cmp.Or(cfg.Reached, e.reached)
	store, place, err := objects.OpenPrivate(cfg.Outbox, cfg.S3Endpoint)
	return &Destination{cfg: cfg, endpoint: e, objects: store, place: place, before: isTrue(cfg.Before)}, err
}

// Needs implements sink.Destination.
func (d *Destination) Needs() sink.Needs {
	schema := sink.SchemaOf(d.cfg.Tables, func(t *tables.Table) string { return t.Name })
	to := *d.endpoint.url
	to.User = nil
	return sink.Needs{Tables: d.cfg.Tables, Schema: schema, Before: d.before, Appends: true, Numbered: true, Endpoint: to.String()}
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w := &writer{Destination: d, session: s, outbox: outbox{d.objects, s.Slot()}}
	if !s.Returning && !strings.HasPrefix(d.cfg.Outbox, "s3://") {
		if err := os.MkdirAll(d.cfg.Outbox, 0o700); err != nil {
			return nil, sink.Progress{}, sink.Fatal(fmt.Errorf("make the outbox: %w", err))
		}
		if err := hideSecret(filepath.Join(d.cfg.Outbox, secretFile)); err != nil {
			return nil, sink.Progress{}, sink.Fatal(fmt.Errorf("every user may read the outbox's secret, so run `chmod o-rwx` on it: %w", err))
		}
	}
	var err error
	if w.last, err = w.outbox.last(ctx); err == nil {
		err = s.Admit(w.last.Progress)
	}
	if err == nil {
		w.before, err = d.resumeBefore(w.last)
		d.endpoint.wantsBefore = w.before
	}
	if err == nil {
		err = w.CheckSiblings(ctx)
	}
	if err == nil && d.endpoint.signer == nil {
		err = d.useKeptSecret(ctx)
	}
	if err != nil {
		return nil, sink.Progress{}, err
	}
	return w, w.last.Progress, nil
}

func isTrue(b *bool) bool { return b != nil && *b }

// resumeBefore keeps previous values coming to an endpoint that may count on them. It returns what the next commit is to record.
func (d *Destination) resumeBefore(last commit) (*bool, error) {
	switch {
	case isTrue(last.Before) && !isTrue(d.cfg.Before):
		return nil, sink.Fatal(errors.New("this sink has run with --before, and without it the endpoint would take each change for that of a new key; " +
			"give --before again, or start a sink with a new --name"))
	case last.Number == 0 || last.Before != nil || d.cfg.Before != nil:
		return new(d.before), nil
	case !d.before:
		slog.Warn("sending previous values, since the release that began this outbox did not record whether it did; start the sink once with --before or --before=false")
		d.before = true
	}
	return last.Before, nil
}

// secretFile is in the outbox.
const secretFile = "secret"

// hideSecret corrects the mode that an earlier release gave it.
func hideSecret(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&0o007 == 0 {
		return nil // Whoever needs it finds out why it cannot be read.
	}
	slog.Warn("the outbox's secret could be read by every user, and no longer can; if others use this machine, give the sink and the endpoint a new one", "file", path)
	return os.Chmod(path, info.Mode()&^0o007)
}

// useKeptSecret makes the outbox's secret, unless it has one.
func (d *Destination) useKeptSecret(ctx context.Context) error {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	if err := d.objects.Write(ctx, secretFile, []byte(secretPrefix+base64.StdEncoding.EncodeToString(key)+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	secret, err := d.objects.Read(ctx, secretFile)
	if err != nil {
		return err
	}
	return d.endpoint.setSecret(string(secret))
}

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) error {
	for i := range w.session.Partition.Of {
		sibling := w.session
		if sibling.Partition.Index = i; i == w.session.Partition.Index {
			continue
		}
		theirs, err := outbox{w.objects, sibling.Slot()}.last(ctx)
		if err == nil && theirs.Number > 0 {
			err = w.session.CheckSibling(i, theirs.Progress)
		}
		if err == nil && isTrue(theirs.Before) && !w.Destination.before {
			err = sink.Fatal(errors.New("it has run with --before, and without it the endpoint would take this one's changes for those of new keys; give --before to each partition"))
		}
		if err != nil {
			return fmt.Errorf("partition %d: %w", i, err)
		}
	}
	return nil
}

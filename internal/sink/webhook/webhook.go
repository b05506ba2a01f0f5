// Package webhook posts the feed to an HTTP endpoint, in ordered and signed batches.
//
// An endpoint keeps no progress and cannot take a batch back. So each commit first stores its batches in an
// outbox, together with the progress, and only then posts them. Whichever copy of the sink posts a batch
// again, and however late, it has the same id and the same bytes.
//
//	NAME.PARTITION/commits/00000000000000000007
//	NAME.PARTITION/batches/7-RANDOM
//
// Commits are numbered, and created only if absent. A copy's first commit takes over the batches of the last one,
// and it posts those before it stages any more.
package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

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
	Before     bool // Changes come with their previous values.
	Tables     *tables.Set
}

// A Destination is an endpoint with its outbox.
type Destination struct {
	cfg      Config
	endpoint *endpoint
	objects  objects.Store
	place    string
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
	store, place, err := objects.Open(cfg.Outbox, cfg.S3Endpoint)
	return &Destination{cfg: cfg, endpoint: e, objects: store, place: place}, err
}

// Needs implements sink.Destination.
func (d *Destination) Needs() sink.Needs {
	schema := sink.SchemaOf(d.cfg.Tables, func(t *tables.Table) string { return t.Name })
	return sink.Needs{Tables: d.cfg.Tables, Schema: schema, Before: d.cfg.Before, Appends: true, Numbered: true}
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w := &writer{Destination: d, session: s, outbox: outbox{d.objects, s.Slot()}}
	if !s.Returning && !strings.HasPrefix(d.cfg.Outbox, "s3://") {
		if err := os.MkdirAll(d.cfg.Outbox, 0o700); err != nil { // Its files are not private themselves.
			return nil, sink.Progress{}, sink.Fatal(fmt.Errorf("make the outbox: %w", err))
		}
	}
	var err error
	if w.last, err = w.outbox.last(ctx); err == nil {
		err = cmp.Or(s.Admit(w.last.Progress), w.CheckSiblings(ctx))
	}
	if err == nil && w.last.Before && !d.cfg.Before {
		err = sink.Fatal(errors.New("this sink has run with --before, and without it the endpoint would take each change for that of a new key; " +
			"give --before again, or start a sink with a new --name"))
	}
	if err == nil && d.endpoint.signer == nil {
		err = d.useKeptSecret(ctx)
	}
	if err != nil {
		return nil, sink.Progress{}, err
	}
	return w, w.last.Progress, nil
}

// useKeptSecret makes the outbox's secret, unless it has one.
func (d *Destination) useKeptSecret(ctx context.Context) error {
	const path = "secret"
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	if err := d.objects.Write(ctx, path, []byte(secretPrefix+base64.StdEncoding.EncodeToString(key)+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	secret, err := d.objects.Read(ctx, path)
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
		if err != nil {
			return fmt.Errorf("partition %d: %w", i, err)
		}
	}
	return nil
}

// Package opensearch keeps an OpenSearch index equal to the store.
//
// Each key is a document whose external version is its commit timestamp, so
// writes may be repeated and reordered freely: an older one is turned away. A
// delete leaves a tombstone document, because OpenSearch forgets the version
// of a document that was really deleted, and a late write would bring it back.
// Readers search an alias that hides tombstones and the sink's progress.
//
// Transactions are not atomic here. A checkpoint says that every document is
// at least that new.
package opensearch

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	requestTimeout   = 2 * time.Minute
	maxResponseBytes = 64 << 20
	// StorageSuffix turns the alias's name into that of the index behind it.
	StorageSuffix = "-storage"
)

// Config says where and how to write.
type Config struct {
	URL   string      // With the user and password, if any.
	Index string      // The alias that readers search.
	Text  bool        // Index values as strings, rather than as JSON.
	TLS   *tls.Config // Nil trusts the system's authorities.
}

// A Destination is an index and its alias.
type Destination struct {
	cfg  Config
	base string // The URL of the index.
	http *http.Client
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	u, err := url.Parse(cfg.URL)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the URL must look like http://HOST:9200")
	}
	if cfg.Index == "" || strings.ContainsAny(cfg.Index, `/\*?"<>|,#: `) {
		return nil, fmt.Errorf("%q cannot name an index", cfg.Index)
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: cfg.TLS, MaxIdleConnsPerHost: maxBulksInFlight + 1}
	return &Destination{cfg, u.JoinPath(cfg.Index + StorageSuffix).String(), &http.Client{Transport: transport, Timeout: requestTimeout}}, nil
}

// Needs implements sink.Destination. In key order, search stays fresh while
// some other range holds the checkpoint back.
func (d *Destination) Needs() sink.Needs {
	return sink.Needs{KeyOrder: true, Settings: fmt.Sprintf("text=%t", d.cfg.Text)}
}

// A revision is OpenSearch's token for compare-and-set.
type revision struct {
	SeqNo int64 `json:"_seq_no"`
	Term  int64 `json:"_primary_term"` // Zero if there is no document.
}

// progressDocument lives in the index that it describes, so that deleting or
// restoring the index takes the progress along.
type progressDocument struct {
	Progress sink.Progress `json:"rangefeed"`
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	if err := d.createIndex(ctx); err != nil {
		return nil, sink.Progress{}, err
	}
	path := "/_doc/" + url.PathEscape(reservedPrefix+"progress:"+s.Slot())
	var found struct {
		revision
		Source progressDocument `json:"_source"`
	}
	// A replica may be behind, and would fail the compare-and-set.
	if err := d.call(ctx, http.MethodGet, path+"?preference=_primary", nil, &found); err != nil && status(err) != http.StatusNotFound {
		return nil, sink.Progress{}, err
	}
	if err := s.Admit(found.Source.Progress); err != nil {
		return nil, sink.Progress{}, err
	}
	return newWriter(ctx, d, s, path, found.revision), found.Source.Progress, nil
}

// createIndex leaves the mapping of values to OpenSearch, or to the user's
// index template.
func (d *Destination) createIndex(ctx context.Context) error {
	if err := d.call(ctx, http.MethodGet, "/_alias/"+d.cfg.Index, nil, nil); status(err) != http.StatusNotFound {
		return err
	}
	body := fmt.Appendf(nil, `{
		"aliases": {%q: {"filter": {"term": {"deleted": false}}}},
		"mappings": {"properties": {
			"key":          {"type": "keyword"},
			"key_base64":   {"type": "keyword"},
			"value_base64": {"type": "binary"},
			"ts":           {"type": "long"},
			"deleted":      {"type": "boolean"},
			"rangefeed":    {"type": "object", "enabled": false}}}}`, d.cfg.Index)
	err := d.call(ctx, http.MethodPut, "", body, nil)
	if status(err) != http.StatusBadRequest {
		return err
	}
	// Another partition may have been quicker. An index without the alias is not this sink's.
	if again := d.call(ctx, http.MethodGet, "/_alias/"+d.cfg.Index, nil, nil); status(again) != http.StatusNotFound {
		return again
	}
	return sink.Fatal(fmt.Errorf("create the index %s%s with the alias %[1]s; choose a name that is free: %[3]w", d.cfg.Index, StorageSuffix, err))
}

type statusError struct {
	status int
	body   []byte
}

func (e *statusError) Error() string {
	return fmt.Sprintf("OpenSearch answered %d: %.500s", e.status, e.body)
}

func status(err error) int {
	if e, ok := errors.AsType[*statusError](err); ok {
		return e.status
	}
	return 0
}

// call makes a request under the index, and decodes the answer into out unless that is nil.
func (d *Destination) call(ctx context.Context, method, path string, body []byte, out any) error {
	req, err := http.NewRequestWithContext(ctx, method, d.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := d.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, maxResponseBytes))
	switch {
	case err != nil:
		return err
	case resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusRequestEntityTooLarge:
		return sink.Fatal(&statusError{resp.StatusCode, answer})
	case resp.StatusCode >= http.StatusMultipleChoices:
		return &statusError{resp.StatusCode, answer}
	case out == nil:
		return nil
	}
	return json.Unmarshal(answer, out)
}

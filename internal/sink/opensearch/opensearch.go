package opensearch

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	requestTimeout   = 2 * time.Minute
	maxResponseBytes = 64 << 20
	// StorageSuffix turns the alias's name into that of the index behind it.
	StorageSuffix = "-storage"
)

// Config says where and how to write.
type Config struct {
	URL string // With the user and password, if any.
	// Secure gives the transport its TLS settings. Nil trusts the system's authorities.
	Secure func(*http.Transport) http.RoundTripper
	// KeepClusterSettings leaves it to the user to turn off partial results.
	KeepClusterSettings bool
	// ColumnsInPlace lets an index that is being searched gain or lose a column, which saves loading a new one. It is off because only
	// some hits have the column meanwhile. Turn it on if no program reads that column from hits yet. See journal/opensearch-new-columns.md.
	ColumnsInPlace bool
	// Replace has an entry TABLE=OLD for each table that is to take over the aliases of the index OLD. If there is one table, OLD is enough.
	Replace []string

	Tables *tables.Set
}

// A Destination is an index and its alias for each table.
type Destination struct {
	// set is all, without the tables that the progress left alone as the last connection was opened.
	all, set *tables.Set
	base     string // The URL of the cluster.
	http     *http.Client
	// place is base without the user and password.
	place string
	// token tells this copy's aliases from another's.
	token  string
	fenced sync.Map // The last timeline in which each other partition was fenced.
	twins  sync.Map // The pairs of indexes that are known to have the same rows.
	// opened says that a connection has been made, and so the URL is right. A proxy may answer with 404 while OpenSearch restarts.
	opened atomic.Bool

	keepsClusterSettings, columnsInPlace bool
	// replaces has the index that a table takes the place of, as a table of which nothing else is known.
	replaces map[*tables.Table]*tables.Table
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	u, err := url.Parse(cfg.URL)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the URL must look like http://HOST:9200")
	}
	set := cfg.Tables
	if err := CheckTables(set); err != nil {
		return nil, err
	}
	replaces, err := parseReplacements(set, cfg.Replace)
	if err != nil {
		return nil, err
	}
	plain := redial.Probed(&http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxBulksInFlight + 1})
	var transport http.RoundTripper = plain
	if cfg.Secure != nil {
		transport = cfg.Secure(plain)
	}
	return &Destination{
		all: set, set: set, base: strings.TrimSuffix(u.String(), "/"), http: &http.Client{Transport: transport, Timeout: requestTimeout, CheckRedirect: keepMethod}, token: newToken(),
		place: u.Host + strings.TrimSuffix(u.Path, "/"), keepsClusterSettings: cfg.KeepClusterSettings, columnsInPlace: cfg.ColumnsInPlace, replaces: replaces,
	}, nil
}

func newToken() string { return strings.ToLower(rand.Text()[:12]) }

// storage returns the path of the index behind a table's alias.
func storage(t *tables.Table) string { return "/" + url.PathEscape(t.Index+StorageSuffix) }

// Needs implements sink.Destination. In key order, search stays fresh while
// some other range holds the checkpoint back.
func (d *Destination) Needs() sink.Needs {
	return sink.Needs{Tables: d.all, Schema: sink.SchemaOf(d.all, func(t *tables.Table) string { return t.Index }), KeyOrder: true, Snapshot: len(d.replaces) > 0}
}

// A revision is OpenSearch's token for compare-and-set.
type revision struct {
	SeqNo int64 `json:"_seq_no"`
	Term  int64 `json:"_primary_term"` // Zero if there is no document.
}

// progressDocument lives in an index that it describes, so that deleting or
// restoring the index takes the progress along.
type progressDocument struct {
	Record progressRecord `json:"rangefeed"`
}

type progressRecord struct {
	sink.Progress
	// Indexes gives the identity of each table's index, which is another once that has been deleted or restored.
	Indexes map[string]string `json:"indexes,omitempty"`
	// Shards has the primaries of each table's index, as they were once they had all that the progress covers.
	Shards map[string][]shard `json:"shards,omitempty"`
	// Markers has one for each of those shards.
	Markers map[string][]shardMarker `json:"witnesses,omitempty"`
	// Rewriting lists the tables whose documents may have the columns of some other file than the stored one.
	Rewriting []string `json:"rewriting,omitempty"`
	// CellsChecked says that the index's fields hold this partition's rows exactly, and as the user's template asks. An earlier release drops it.
	CellsChecked bool `json:"cells_checked,omitempty"`
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	if err := d.checkLengths(s); err != nil {
		return nil, sink.Progress{}, err
	}
	for _, t := range d.set.Tables {
		err := d.checkDeclared(ctx, s, t)
		if err == nil {
			err = d.checkReplacement(ctx, s, t)
		}
		if err != nil {
			return nil, sink.Progress{}, err
		}
	}
	stored, at, err := d.readProgress(ctx, s)
	if err != nil {
		return nil, sink.Progress{}, err
	}
	if err := s.Admit(stored.Progress); err != nil {
		return nil, sink.Progress{}, err
	}
	for _, t := range d.all.Tables {
		if !s.Retires(stored.Progress, t.Name) {
			continue
		}
		if err := d.findAlias(ctx, t); status(err) == http.StatusNotFound {
			stored.Progress = s.RetireLost(stored.Progress, t.Name)
		}
	}
	d.set = d.all.Without(func(table string) bool { return stored.LeavesAlone(table) && table != at.home.Name })
	for _, t := range d.set.Tables {
		if stored.CellsChecked {
			break
		}
		if err := d.checkOverridden(ctx, s, t); err != nil {
			return nil, sink.Progress{}, err
		}
	}
	s.Schema = s.Schema.After(stored.Schema) // Another partition's progress may still be in the index of a table that this one has dropped.
	siblings, err := d.checkSiblings(ctx, s)
	if err != nil {
		return nil, sink.Progress{}, err
	}
	if err := d.checkInPlace(ctx, s, stored, siblings); err != nil {
		return nil, sink.Progress{}, err
	}
	p, indexes, mappings := stored.Progress, map[string]indexState{}, map[string]mapping{}
	for _, t := range d.set.Tables {
		home := t == at.home && at.left.table == nil
		state, lost, err := d.openIndex(ctx, s, t, stored, home)
		if err == nil {
			err = d.checkSiblingsShards(ctx, t, state, siblings, home)
		}
		if err == nil && state.needsHiding {
			err = d.hide(ctx, t)
		}
		if err == nil {
			mappings[t.Name], err = d.closeMapping(ctx, t)
		}
		if err == nil {
			err = d.guardColumns(ctx, t, mappings[t.Name])
		}
		if err != nil {
			return nil, sink.Progress{}, err
		}
		if indexes[t.Name] = state; lost {
			p = p.Anew(t.Name)
		}
	}
	if err := d.tendAliases(ctx); err != nil {
		return nil, sink.Progress{}, err
	}
	if !d.keepsClusterSettings {
		if err := d.forbidPartialResults(ctx); err != nil {
			return nil, sink.Progress{}, err
		}
	}
	if was := stored.index(at.home); was.identity != "" && !indexes[at.home.Name].continues(was) {
		stored.Rewriting = slices.Sorted(maps.Keys(indexes)) // The progress was restored, and the other indexes may have had a later file.
	}
	w := newWriter(ctx, d, s, at, indexes, stored.Rewriting)
	w.encoder.mappings, w.cellsChecked = mappings, stored.CellsChecked || stored.Version == 0
	if err := w.readReached(ctx, stored.Start); err != nil {
		w.Close()
		return nil, sink.Progress{}, err
	}
	d.opened.Store(true)
	return w, p, nil
}

// index returns what the progress has recorded of a table's index.
func (p progressRecord) index(t *tables.Table) indexState {
	return indexState{identity: p.Indexes[t.Name], shards: p.Shards[t.Name], markers: p.Markers[t.Name]}
}

// A place is where a partition's progress is, or is to go.
type place struct {
	home *tables.Table // The one whose index has the document.
	revision
	left leftPlace // Where the document is instead, if it has a table.
}

func progressPath(s sink.Session) string { return "/_doc/" + url.PathEscape(progressPrefix+s.Slot()) }

// readProgress looks in every index. The progress goes to that of the lowest
// prefix, and stays there though a table with a lower one is added. It leaves the index of a table that is retired or dropped.
func (d *Destination) readProgress(ctx context.Context, s sink.Session) (progressRecord, place, error) {
	sorted := slices.SortedFunc(slices.Values(d.all.Tables), tables.Compare)
	// An index that a dropped table had may have been given to a new one. The record that the drop left there counts only if there is no other.
	var remnant progressRecord
	remnantAt, found := place{home: sorted[0]}, map[*tables.Table]revision{}
	names := slices.DeleteFunc(slices.Clone(s.Schema.Dropped), isColumn)
	for _, t := range sorted {
		stored, revision, err := d.readProgressIn(ctx, s, t)
		if status(err) == http.StatusNotFound {
			continue
		}
		at := place{home: t, revision: revision}
		if err != nil || d.staysIn(stored, t) {
			return stored, at, err
		}
		if found[t] = revision; stored.writesTo(t) {
			names = append(names, t.Index)
		} else if remnant.Version == 0 || len(stored.Dropped) > len(remnant.Dropped) {
			remnant, remnantAt = stored, at
		}
	}
	if len(names) == 0 {
		return remnant, remnantAt, nil
	}
	stored, left, err := d.readLeftProgress(ctx, s, names)
	if err == nil && (left.table == nil || remnant.Version != 0 && left.table.Index == remnantAt.home.Index) {
		return remnant, remnantAt, nil
	}
	home := sorted[max(0, slices.IndexFunc(sorted, func(t *tables.Table) bool { return !stored.LeavesAlone(t.Name) }))]
	return stored, place{home, found[home], left}, err
}

func (d *Destination) readProgressIn(ctx context.Context, s sink.Session, t *tables.Table) (progressRecord, revision, error) {
	var found struct {
		revision
		Source progressDocument `json:"_source"`
	}
	// A replica may be behind, and would fail the compare-and-set.
	err := d.call(ctx, http.MethodGet, storage(t)+progressPath(s)+"?preference=_primary", nil, &found)
	found.Source.Record.Requires = slices.DeleteFunc(found.Source.Record.Requires, func(name string) bool { return name == wordsFeature })
	return found.Source.Record, found.revision, err
}

// call makes a request, and decodes the answer into out unless that is nil.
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
	case resp.StatusCode == http.StatusRequestEntityTooLarge: // Only a bulk of changes can be made smaller.
		return sink.Fatal(fmt.Errorf("%s %s has %d bytes, so raise OpenSearch's http.max_content_length or a proxy's limit on requests: %w", method, path, len(body), &statusError{resp.StatusCode, answer}))
	case resp.StatusCode >= http.StatusMultipleChoices:
		return failure(resp.StatusCode, answer)
	case out == nil:
		return nil
	case len(answer) == maxResponseBytes:
		return errAnswerTooLarge
	case !d.opened.Load() && !json.Valid(answer):
		return sink.Fatal(fmt.Errorf("the answer to %s %s is not JSON; "+wrongURLRemedy, method, path))
	}
	return json.Unmarshal(answer, out)
}

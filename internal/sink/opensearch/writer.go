package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// Write blocks while a bulk of this size waits and all senders are busy.
	maxBulkBytes     = 2 << 20
	maxBulksInFlight = 8

	// A bulk that OpenSearch is too busy for is sent again after a pause that
	// doubles. After the last try the sink resumes from its progress.
	maxBulkTries = 8
	firstPause   = 50 * time.Millisecond
)

type bulk struct {
	body    []byte
	changes []client.Change
	starts  []int // Of each change's lines in body.
	// untimed are those that replace a document without a ts. See checkTimed.
	untimed []client.Change
}

// add notes a change, given the body with its lines appended.
func (b *bulk) add(c client.Change, body []byte) {
	b.changes, b.starts, b.body = append(b.changes, c), append(b.starts, len(b.body)), body
}

func (b *bulk) lines(i int) []byte {
	if i+1 == len(b.starts) {
		return b.body[b.starts[i]:]
	}
	return b.body[b.starts[i]:b.starts[i+1]]
}

// part returns the bulk of the changes with these indexes.
func (b *bulk) part(indexes []int) (part bulk) {
	if len(indexes) == len(b.changes) {
		return *b
	}
	for _, i := range indexes {
		part.add(b.changes[i], append(part.body, b.lines(i)...))
	}
	return part
}

func indexesOf(changes []client.Change) []int {
	all := make([]int, len(changes))
	for i := range all {
		all[i] = i
	}
	return all
}

// A writer sends whatever has gathered as soon as a sender is free, so a bulk
// is one change when idle and full under load. It never waits for a checkpoint.
type writer struct {
	d        *Destination
	session  sink.Session
	progress place
	stop     context.CancelFunc
	senders  sync.WaitGroup

	indexes      map[string]indexState       // As Open or the last commit found them.
	reached      map[string]client.Timestamp // See reachedDocument.
	rewriting    []string                    // For the next commit to store.
	sole         bool                        // Whether this connection has its aliases, and has removed all others.
	cellsChecked bool                        // As in progressRecord.
	shown        []*tables.Table             // Those that are known to have their readers' alias.
	ungated      []*tables.Table             // Those that are known to have no gate for which this partition must answer.
	replaced     []*tables.Table             // Those that are known to have the aliases of the index that they replace.
	heldBack     []*tables.Table             // Those whose dead letters have been reported to keep them from replacing it.
	// unmarked says that changes have been sent since the markers were written.
	unmarked bool
	// readsBack says for each table whether Open found that its index mayReroute.
	readsBack []bool

	mu       sync.Mutex
	changed  *sync.Cond // Of any field below.
	encoder  encoder
	waiting  bulk
	inFlight int
	err      error
}

func newWriter(ctx context.Context, d *Destination, s sink.Session, progress place, indexes map[string]indexState, rewriting []string) *writer {
	w := &writer{d: d, session: s, progress: progress, indexes: indexes, rewriting: rewriting, encoder: encoder{set: d.all}}
	for _, t := range d.all.Tables {
		w.encoder.aliases = append(w.encoder.aliases, aliasPrefix(s, t)+d.token)
		w.readsBack = append(w.readsBack, indexes[t.Name].mayReroute)
	}
	w.changed = sync.NewCond(&w.mu)
	ctx, w.stop = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { w.finish(0, ctx.Err()) })
	for range maxBulksInFlight {
		w.senders.Go(func() {
			for b, ok := w.take(); ok; b, ok = w.take() {
				w.finish(1, w.send(ctx, b))
			}
		})
	}
	w.senders.Go(func() { d.keepTendingAliases(ctx) })
	return w
}

func (w *writer) write(ctx context.Context, changes []client.Change) error {
	first := 0
	for i, c := range changes {
		if !mayHaveSlowNumeral(c.Value) {
			continue
		}
		if err := w.enqueue(changes[first:i], (*encoder).appendAction); err != nil {
			return err
		}
		refusal, err := w.checkNumerals(ctx, c)
		if first = i; refusal != nil {
			first, err = i+1, w.session.Refuse(c, refusal)
		}
		if err != nil {
			return err
		}
	}
	return w.enqueue(changes[first:], (*encoder).appendAction)
}

// enqueue hands changes to the senders. It refuses those for which encode returns an error.
func (w *writer) enqueue(changes []client.Change, encode func(*encoder, []byte, client.Change) ([]byte, error)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Broadcast()
	for _, c := range changes {
		for len(w.waiting.body) >= maxBulkBytes && w.err == nil {
			w.changed.Broadcast()
			w.changed.Wait()
		}
		if w.err != nil {
			return w.err
		}
		body, refusal := encode(&w.encoder, w.waiting.body, c)
		if len(body) > len(w.waiting.body) {
			w.waiting.add(c, body)
			w.unmarked = true
		}
		if refusal != nil {
			if err := w.session.Refuse(c, refusal); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) take() (b bulk, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting.changes) == 0 && w.err == nil {
		w.changed.Wait()
	}
	if w.err != nil {
		return bulk{}, false
	}
	b, w.waiting = w.waiting, bulk{}
	w.inFlight++
	w.changed.Broadcast()
	return b, true
}

func (w *writer) finish(bulks int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight -= bulks
	if w.err == nil {
		w.err = err
	}
	w.changed.Broadcast()
}

// send returns once each change is in the index, superseded there, or refused.
func (w *writer) send(ctx context.Context, b bulk) error {
	return sink.Send(w.session, indexesOf(b.changes), func(i int) client.Change { return b.changes[i] }, func(some []int) error {
		return asLimit(w.sendAndRetry(ctx, b.part(some)))
	})
}

func (w *writer) sendAndRetry(ctx context.Context, b bulk) error {
	var untimed []client.Change
	var busy error
	rejected := map[rejection]bool{}
	for try := range maxBulkTries {
		again, why, err := w.sendOnce(ctx, b, rejected)
		if err != nil {
			return err
		}
		if len(again.changes) == 0 {
			return w.checkTimed(ctx, untimed)
		}
		untimed = append(untimed, again.untimed...)
		if b, busy = again, why; busy == nil {
			continue
		}
		select {
		case <-time.After(firstPause << try):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if isShortOfMemory(busy) {
		return sink.TooSlow("OpenSearch's indexing_pressure.memory.limit, or a circuit breaker,", busy)
	}
	err := errors.New("OpenSearch keeps answering that it is too busy or out of disk, or that documents have just changed")
	if t := w.d.set.Lookup(b.changes[0].Key); w.readsBack[t.Position] { // A document in another shard conflicts with its own replay for ever.
		return fmt.Errorf("%w; if none of that is so, "+movedRemedy, err, t.Index, StorageSuffix, t.Name)
	}
	return err
}

// An outcome is OpenSearch's answer to the write of one document.
type outcome struct {
	revision
	Index  string `json:"_index"`
	ID     string `json:"_id"`
	Status int
	Result string
	Error  json.RawMessage
}

// sendBulk returns the outcomes of a bulk of so many documents, each with its status, result and error, and with these fields.
func (w *writer) sendBulk(ctx context.Context, body []byte, count int, parameters string, fields ...string) ([]outcome, error) {
	var answer struct{ Items []struct{ Index outcome } }
	parameters += "&filter_path=items.*.status,items.*.result,items.*.error,items.*." + strings.Join(fields, ",items.*.")
	if err := w.d.call(ctx, http.MethodPost, "/"+url.PathEscape(w.encoder.aliases[w.progress.home.Position])+"/_bulk?require_alias=true"+parameters, body, &answer); err != nil {
		return nil, err
	}
	if len(answer.Items) != count {
		return nil, fmt.Errorf("OpenSearch answered for %d of %d documents", len(answer.Items), count)
	}
	items := make([]outcome, count)
	for i, item := range answer.Items {
		items[i] = item.Index
	}
	return items, nil
}

// A rejection is a 400 that a change has had.
type rejection struct {
	key, reason string
	ts          client.Timestamp
}

// mayBeRace recognises the 400 that a sound document gets if another has just mapped one of its new fields otherwise.
// A document that contradicts itself gets the same, so only a second try tells them apart.
func mayBeRace(reason json.RawMessage) bool {
	var e struct{ Type string }
	return json.Unmarshal(reason, &e) == nil && e.Type == "illegal_argument_exception" || hasTwoShapes(reason)
}

// hasTwoShapes recognises the error for a new field that is both an indexed object and something unindexed.
func hasTwoShapes(reason json.RawMessage) bool {
	return bytes.Contains(reason, []byte("[enabled] parameter can't be updated"))
}

// sendOnce returns what must be sent again, and any answer that calls for a pause first. It adds to the bulk's earlier rejections.
func (w *writer) sendOnce(ctx context.Context, b bulk, rejected map[rejection]bool) (again bulk, busy, err error) {
	items, err := w.sendBulk(ctx, b.body, len(b.changes), "", "_index", "_id")
	if status(err) == http.StatusTooManyRequests {
		return b, err, nil
	} else if err != nil {
		return bulk{}, nil, err
	}
	var conflicts bulk
	var unsure []client.Change
	for i, item := range items {
		if item.Status == http.StatusInternalServerError && (hasTwoShapes(item.Error) || failsInPipeline(item.Error)) {
			item.Status = http.StatusBadRequest // The fault is the document's.
		}
		switch item.Status {
		case http.StatusOK, http.StatusCreated:
			if item.Result == dropped {
				err = w.session.Refuse(b.changes[i], errDropped)
				break
			}
			t := w.d.set.Lookup(b.changes[i].Key)
			if err = checkAddress(t, b.changes[i].Key, item); w.readsBack[t.Position] {
				unsure = append(unsure, b.changes[i])
			}
		case http.StatusConflict:
			err = checkAddress(w.d.set.Lookup(b.changes[i].Key), b.changes[i].Key, item)
			conflicts.add(b.changes[i], append(conflicts.body, b.lines(i)...))
		case http.StatusTooManyRequests:
			again.add(b.changes[i], append(again.body, b.lines(i)...))
			busy = failure(item.Status, item.Error)
		case http.StatusBadRequest:
			switch r := (rejection{string(b.changes[i].Key), string(item.Error), b.changes[i].TS}); {
			case isAboutIndex(item.Error):
				err = &statusError{item.Status, item.Error}
			case mayBeRace(item.Error) && !rejected[r]:
				again.add(b.changes[i], append(again.body, b.lines(i)...))
				rejected[r], busy = true, failure(item.Status, item.Error)
			default:
				err = w.session.Refuse(b.changes[i], &statusError{item.Status, item.Error})
			}
		default:
			err = fmt.Errorf("write key %q: %w", b.changes[i].Key, failure(item.Status, item.Error))
		}
		if err != nil {
			return bulk{}, nil, err
		}
	}
	if err := w.checkRouted(ctx, unsure); err != nil {
		return bulk{}, nil, err
	}
	return again, busy, w.overwrite(ctx, conflicts, &again)
}

// overwrite adds to again those conflicts whose documents are no later than they are, and may be from a copy with other columns.
// Each is to replace exactly the document that was read here. So a write of an earlier copy, however long it is held up inside
// OpenSearch, cannot replace its successor's. Such a write raises the version by one, which is why ts is compared instead.
//
// Only a later ts settles a conflict. A document without one is somebody else's. If there is no document, somebody has deleted it and
// OpenSearch remembers its version. An empty one is then made to be replaced, since no write of the change itself would be sure of its version.
func (w *writer) overwrite(ctx context.Context, conflicts bulk, again *bulk) error {
	if len(conflicts.changes) == 0 {
		return nil
	}
	address := func(dst, key []byte) []byte { return w.encoder.appendAddress(dst, w.d.set.Lookup(key), key) }
	docs, err := w.readTimes(ctx, conflicts.changes)
	if err != nil {
		return err
	}
	var standIns []byte
	for _, i := range latestFirst(conflicts.changes) {
		c, doc := conflicts.changes[i], docs[i]
		_, source, _ := bytes.Cut(conflicts.lines(i), []byte("\n"))
		switch {
		case doc.Source.TS > c.TS:
		case doc.Found && doc.Version >= uint64(c.TS):
			action := address(append(again.body, `{"index":{`...), c.Key)
			again.add(c, fmt.Appendf(action, `,"if_seq_no":%d,"if_primary_term":%d}}`+"\n%s", doc.SeqNo, doc.Term, source))
			if doc.Source.TS == 0 {
				again.untimed = append(again.untimed, c)
			}
		default:
			if !doc.Found {
				standIns = append(address(append(standIns, `{"create":{`...), c.Key), "}}\n{}\n"...)
			}
			again.add(c, append(w.encoder.appendVersioned(again.body, w.d.set.Lookup(c.Key), c), source...))
		}
	}
	if len(standIns) == 0 {
		return nil
	}
	// The next try shows whether each was made.
	return w.d.call(ctx, http.MethodPost, "/"+url.PathEscape(w.encoder.aliases[0])+"/_bulk?require_alias=true&filter_path=errors", standIns, nil)
}

// A timedDocument has only the ts of its source.
type timedDocument struct {
	revision
	Found   bool
	Version uint64   `json:"_version"`
	Source  document `json:"_source"`
	Error   json.RawMessage
}

// readTimes returns the document of each change's key.
func (w *writer) readTimes(ctx context.Context, changes []client.Change) ([]timedDocument, error) {
	request := []byte(`{"docs":[`)
	for _, c := range changes {
		request = append(w.encoder.appendAddress(append(request, '{'), w.d.set.Lookup(c.Key), c.Key), "},"...)
	}
	request = append(request[:len(request)-1], "]}"...)
	var answer struct{ Docs []timedDocument }
	if err := w.d.call(ctx, http.MethodPost, "/"+url.PathEscape(w.encoder.aliases[0])+"/_mget?preference=_primary&_source_includes=ts", request, &answer); err != nil {
		return nil, err
	}
	if len(answer.Docs) != len(changes) {
		return nil, fmt.Errorf("OpenSearch answered for %d of %d documents", len(answer.Docs), len(changes))
	}
	for i, doc := range answer.Docs {
		if doc.Error != nil {
			return nil, fmt.Errorf("read the document of key %q: %.500s", changes[i].Key, doc.Error)
		}
	}
	return answer.Docs, nil
}

// checkTimed fails if the sink's own writes lose their ts, as through an ingest pipeline. What they have replaced may then have been
// a later version, and not somebody else's document. That version lies above the checkpoint, so the next start writes it again.
func (w *writer) checkTimed(ctx context.Context, written []client.Change) error {
	if len(written) == 0 {
		return nil
	}
	docs, err := w.readTimes(ctx, written)
	for i, doc := range docs {
		if t := w.d.set.Lookup(written[i].Key); doc.Found && doc.Source.TS == 0 {
			return sink.Fatal(fmt.Errorf("the document of key %q has no ts although the sink has just written it, so an older version could replace a newer; "+
				"let the ingest pipelines of the index %s%s keep that field, and start each partition once with --resend %s", written[i].Key, t.Index, StorageSuffix, t.Name))
		}
	}
	return err
}

// latestFirst returns the indexes of changes in that order. Only one write can replace the document that was
// read, and if that is a key's latest it settles all the others. Otherwise each version would take a try of its own.
func latestFirst(changes []client.Change) []int {
	order := indexesOf(changes)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(changes[b].TS, changes[a].TS) })
	return order
}

// isAboutIndex recognises each 400 that is no fault of the document. An alias
// has no index to write to once a snapshot has been restored, with it, under another name.
func isAboutIndex(reason json.RawMessage) bool {
	var e struct{ Type, Reason string }
	return json.Unmarshal(reason, &e) == nil && (e.Type == "index_closed_exception" ||
		strings.HasPrefix(e.Reason, "no write index is defined") || strings.HasPrefix(e.Reason, "pipeline with id"))
}

func (w *writer) Flush(context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for (len(w.waiting.changes) > 0 || w.inFlight > 0) && w.err == nil {
		w.changed.Wait()
	}
	return w.err
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.d.place }

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) error {
	_, err := w.d.checkSiblings(ctx, w.session)
	return err
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	// A connection's first commit covers no change of its own, and only that shows that the markers are this copy's to write.
	if !w.sole {
		if err := w.storeProgress(ctx, p); err != nil {
			return err
		}
	}
	if err := w.storeProgress(ctx, p); err != nil {
		return err
	}
	if err := w.writeReached(ctx, p); err != nil {
		return err
	}
	if err := w.showLoaded(ctx, p); err != nil {
		return err
	}
	if err := w.ungateFilled(ctx); err != nil {
		return err
	}
	if err := w.d.tendAliases(ctx); err != nil {
		return err
	}
	return w.replaceCaughtUp(ctx)
}

// storeProgress makes this connection the sole one, or else writes the markers first.
func (w *writer) storeProgress(ctx context.Context, p sink.Progress) (err error) {
	record := progressRecord{Progress: p, Indexes: map[string]string{}, Shards: map[string][]shard{}, Markers: map[string][]shardMarker{}, Rewriting: w.rewriting}
	record.CellsChecked, record.Requires = w.cellsChecked, append(slices.Clone(p.Requires), wordsFeature)
	for _, t := range w.d.set.Tables {
		state, err := w.d.identify(ctx, t)
		if err != nil {
			return err
		}
		if !state.continues(w.indexes[t.Name]) {
			return fmt.Errorf("the index %s%s has been replaced or restored, or has a shard that was set back", t.Index, StorageSuffix) // The next Open says what to do.
		}
		if state.mayReroute && !w.readsBack[t.Position] {
			return fmt.Errorf("the index %s%s has been given an ingest pipeline, so the changes since the last commit are sent again", t.Index, StorageSuffix)
		}
		state.markers = w.indexes[t.Name].markers
		w.indexes[t.Name], record.Indexes[t.Name], record.Shards[t.Name] = state, state.identity, state.shards
	}
	var evictions []object
	if w.sole {
		err = w.writeMarkers(ctx)
	} else {
		evictions, err = w.addAliases(ctx)
	}
	if err != nil {
		return err
	}
	for name, state := range w.indexes {
		record.Markers[name] = state.markers
	}
	body, _ := json.Marshal(progressDocument{record})
	var stored bool
	if w.progress.left.table != nil {
		stored, err = w.storeLeft(ctx, record, body)
	}
	if err == nil && !stored {
		err = w.store(ctx, w.encoder.aliases[w.progress.home.Position], &w.progress.revision, body)
	}
	if err != nil {
		return err
	}
	w.sole = true
	return w.d.changeAliases(ctx, evictions)
}

// store replaces exactly this revision of the progress, and moves it on.
func (w *writer) store(ctx context.Context, alias string, at *revision, body []byte) error {
	condition := "op_type=create"
	if at.Term != 0 {
		condition = fmt.Sprintf("if_seq_no=%d&if_primary_term=%d", at.SeqNo, at.Term)
	}
	var answer outcome
	if err := w.d.call(ctx, http.MethodPut, "/"+url.PathEscape(alias)+progressPath(w.session)+"?require_alias=true&"+condition, body, &answer); err != nil {
		return err
	}
	if answer.Result == dropped {
		return fmt.Errorf("an ingest pipeline of the index %s has dropped the sink's progress; have it pass over each document whose id begins with %s", alias, progressPrefix)
	}
	*at = answer.revision
	return nil
}

func (w *writer) Close() {
	w.stop()
	w.senders.Wait()
}

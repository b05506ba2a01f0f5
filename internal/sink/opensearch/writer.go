package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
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

// A writer sends whatever has gathered as soon as a sender is free, so a bulk
// is one change when idle and full under load. It never waits for a checkpoint.
type writer struct {
	d        *Destination
	session  sink.Session
	progress place
	stop     context.CancelFunc
	senders  sync.WaitGroup

	mu       sync.Mutex
	changed  *sync.Cond // Of any field below.
	encoder  encoder
	waiting  bulk
	inFlight int
	err      error
}

func newWriter(ctx context.Context, d *Destination, s sink.Session, progress place) *writer {
	w := &writer{d: d, session: s, progress: progress, encoder: encoder{set: d.set}}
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
	return w
}

func (w *writer) Write(_ context.Context, changes []client.Change) error {
	return w.enqueue(changes, (*encoder).appendAction)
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
	for try := range maxBulkTries {
		busy, err := w.sendOnce(ctx, b)
		if err != nil || len(busy.changes) == 0 {
			return err
		}
		b = busy
		select {
		case <-time.After(firstPause << try):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errors.New("OpenSearch keeps answering that it is too busy or out of disk")
}

func (w *writer) sendOnce(ctx context.Context, b bulk) (busy bulk, err error) {
	var answer struct {
		Items []struct {
			Index struct {
				Status int
				Error  json.RawMessage
			}
		}
	}
	err = w.d.call(ctx, http.MethodPost, storage(w.progress.home)+"/_bulk?filter_path=items.*.status,items.*.error", b.body, &answer)
	switch {
	case status(err) == http.StatusTooManyRequests:
		return b, nil
	case err != nil:
		return bulk{}, err
	case len(answer.Items) != len(b.changes):
		return bulk{}, fmt.Errorf("OpenSearch answered for %d of %d documents", len(answer.Items), len(b.changes))
	}
	for i, item := range answer.Items {
		switch item.Index.Status {
		case http.StatusOK, http.StatusCreated:
		case http.StatusConflict: // The index has this version, or a later one.
		case http.StatusTooManyRequests:
			busy.add(b.changes[i], append(busy.body, b.lines(i)...))
		case http.StatusBadRequest:
			if isAboutIndex(item.Index.Error) {
				return bulk{}, &statusError{item.Index.Status, item.Index.Error}
			}
			if err := w.session.Refuse(b.changes[i], &statusError{item.Index.Status, item.Index.Error}); err != nil {
				return bulk{}, err
			}
		default:
			return bulk{}, &statusError{item.Index.Status, item.Index.Error}
		}
	}
	return busy, nil
}

// isAboutIndex recognises the one 400 that is no fault of the document.
func isAboutIndex(reason json.RawMessage) bool {
	var e struct{ Type string }
	return json.Unmarshal(reason, &e) == nil && e.Type == "index_closed_exception"
}

func (w *writer) Flush(context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for (len(w.waiting.changes) > 0 || w.inFlight > 0) && w.err == nil {
		w.changed.Wait()
	}
	return w.err
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	// A write to a deleted index makes a new one, without the alias and the older
	// documents. Only the index that has the progress would be missed by itself.
	for _, t := range w.d.set.Tables {
		if t != w.progress.home {
			if err := w.d.findAlias(ctx, t); err != nil {
				return err
			}
		}
	}
	condition := "?op_type=create"
	if w.progress.revision.Term != 0 {
		condition = fmt.Sprintf("?if_seq_no=%d&if_primary_term=%d", w.progress.revision.SeqNo, w.progress.revision.Term)
	}
	body, _ := json.Marshal(progressDocument{p})
	return w.d.call(ctx, http.MethodPut, w.progress.path(w.session)+condition, body, &w.progress.revision)
}

func (w *writer) Close() {
	w.stop()
	w.senders.Wait()
}

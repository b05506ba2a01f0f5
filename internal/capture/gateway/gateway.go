package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/window"
)

const (
	// maxBodyBytes has room for the largest value in base64, in a condition and in a put.
	maxBodyBytes = 12 << 20
	// Requests wait while the bodies of those under way in their room come to maxOpenBytes. Each counts
	// as at least minRequestBytes, since it may also read large values.
	maxOpenBytes, minRequestBytes = 32 << 20, 128 << 10
	// One that reads no values counts as at least minBlindBytes once it is parsed.
	minBlindBytes = 8 << 10
	// In an overload a request waits for so long before it is refused. Its caller's deadline is not known.
	overloadPatience = 500 * time.Millisecond
	// callTimeout outlasts any failover.
	callTimeout = 15 * time.Second
)

// A Gateway serves POST /v1/txn and GET /v1/kv.
type Gateway struct {
	cfg     kv.Config
	cluster func() uint64
	// hasOthersIDs reports whether the stores may still have ids that another cluster has recorded.
	hasOthersIDs func() bool
	history      *backfill.Client
	// Requests of up to minRequestBytes have room of their own, so that they never wait behind slow uploads.
	smallRoom, largeRoom *semaphore.Weighted
	aheadRoom            *semaphore.Weighted // See readAhead.
	// Requests for ranges that seem to have no leader, or for stuck keys, begin in trialRoom. Those that had begun before move to strandedRoom.
	trialRoom, strandedRoom *semaphore.Weighted
	leaderless              Leaderless
	stuck                   stuckKeys

	commits, reads *window.Window

	connecting *semaphore.Weighted // Guards db.
	db         *kv.DB
}

// New adds the routes to a node. cluster returns the id of the node's cluster, which a restore changes.
func New(n *node.Node, control []string, cluster func() uint64, hasOthersIDs func() bool, history *backfill.Client, leaderless Leaderless) *Gateway {
	g := newGateway(control, cluster)
	g.hasOthersIDs, g.history, g.leaderless = hasOthersIDs, history, leaderless
	if n.Certs != nil {
		g.cfg.CA, g.cfg.Cert, g.cfg.Key = n.Certs.Files()
	}
	n.HTTP.Route("POST /v1/txn", g.bounded(g.postTxn))
	n.HTTP.Route("GET /v1/kv", g.bounded(g.getKV))
	n.RefuseInOverload("POST /v1/txn", "GET /v1/kv")
	return g
}

func newGateway(control []string, cluster func() uint64) *Gateway {
	return &Gateway{
		cfg: kv.Config{Control: control}, cluster: cluster, connecting: semaphore.NewWeighted(1), commits: window.New(), reads: window.New(),
		smallRoom: semaphore.NewWeighted(maxOpenBytes), largeRoom: semaphore.NewWeighted(maxOpenBytes), aheadRoom: semaphore.NewWeighted(maxOpenBytes),
		trialRoom: semaphore.NewWeighted(maxOpenBytes), strandedRoom: semaphore.NewWeighted(2 * maxOpenBytes),
	}
}

// Close ends the connection to the cluster. Call it once the node has stopped serving.
func (g *Gateway) Close() {
	if g.connecting.Acquire(context.Background(), 1) == nil && g.db != nil {
		_ = g.db.Close() // Every answer has been given.
	}
}

// bounded gives a handler its share of time and memory.
func (g *Gateway) bounded(handle func(http.ResponseWriter, *http.Request, *place) error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
		defer cancel()
		r = r.WithContext(ctx)
		body := &timelyBody{ReadCloser: r.Body, ended: ctx.Err}
		r.Body = body
		defer func() {
			if body.late { // No request runs before all of it has been read.
				w.Header().Set("Connection", "close") // Or the server would read on before it answers.
				err = httpapi.Unavailable("the request's body was not read within %s; nothing was written, so try again", callTimeout)
			}
		}()
		ahead := g.readAhead(r)
		defer g.aheadRoom.Release(ahead)
		at, room := &place{g: g, size: weigh(r), paidAhead: r.ContentLength >= 0 && ahead >= r.ContentLength}, g.smallRoom
		if at.size > minRequestBytes {
			room = g.largeRoom
		}
		if err := at.enter(ctx, room); err != nil {
			return err
		}
		defer at.leave()
		return handle(w, r, at)
	}
}

// weigh returns the most that a request counts for. It reads ahead in a body whose length is not given.
func weigh(r *http.Request) int64 {
	if r.ContentLength < 0 {
		ahead := bufio.NewReaderSize(r.Body, minRequestBytes)
		r.Body = io.NopCloser(ahead)
		if _, err := ahead.Peek(minRequestBytes); !errors.Is(err, io.EOF) {
			return maxBodyBytes
		}
	}
	return min(max(r.ContentLength, minRequestBytes), maxBodyBytes)
}

func (g *Gateway) connect(ctx context.Context) (_ *kv.DB, err error) {
	if err := g.connecting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer g.connecting.Release(1)
	if g.db != nil {
		if id := g.db.TiKV().GetClusterID(); id == cmp.Or(g.cluster(), id) {
			return g.db, nil
		}
		_ = g.db.Close() // Its cluster is gone.
	}
	if g.db, err = kv.Connect(ctx, g.cfg); err != nil {
		return nil, refusal(err)
	}
	return g.db, nil
}

func (g *Gateway) getKV(w http.ResponseWriter, r *http.Request, at *place) error {
	p := httpapi.Query(r)
	key := keyOf(p)
	if err := p.Err(); err != nil {
		return err
	}
	var values map[string][]byte
	err := at.inTurn(r.Context(), g.reads, at.size, [][]byte{key}, func(ctx context.Context, db *kv.DB) (err error) {
		values, err = db.BatchGet(ctx, key)
		return err
	})
	if err != nil {
		return refusal(err)
	}
	value, found := values[string(key)]
	if !found {
		return httpapi.NotFound("the key %q has no value", key)
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = fmt.Fprintf(w, "{%s,%s}\n", httpapi.AppendField(nil, "key", key), httpapi.AppendField(nil, "value", value)) // The caller has gone.
	return nil
}

func (g *Gateway) postTxn(w http.ResponseWriter, r *http.Request, at *place) error {
	t, err := parseTxn(httpapi.Body(w, r, maxBodyBytes), node.Caller(r.Context()).Name)
	if err != nil {
		return err
	}
	size := at.size
	if len(t.conditions) == 0 && r.ContentLength >= 0 {
		size = min(size, max(r.ContentLength, minBlindBytes))
	}
	var ts kv.Timestamp
	err = at.inTurn(r.Context(), g.commits, size, t.keys(), func(ctx context.Context, db *kv.DB) (err error) {
		if t.nameless != nil && g.hasOthersIDs() {
			if err := t.adoptNameless(ctx, db); err != nil {
				return err
			}
		}
		ts, err = t.run(ctx, db, g.history)
		return err
	})
	if err != nil {
		return t.failure(err)
	}
	httpapi.WriteJSON(w, map[string]kv.Timestamp{"ts": ts})
	return nil
}

// failure keeps a 503 for the requests that have written nothing, with an id or without.
func (t txn) failure(err error) error {
	if _, unknown := errors.AsType[*kv.UnknownError](err); !unknown {
		return refusal(err)
	}
	advice := "read its keys to find out, and give transactions an id so that they can be sent again"
	if t.marker != nil {
		advice = "send it again with the same id"
	}
	return httpapi.Errorf(http.StatusGatewayTimeout, "outcome_unknown", "%v; %s", err, advice)
}

// refusal turns an error after which nothing has been written into an answer.
func refusal(err error) error {
	if _, ours := errors.AsType[*httpapi.Error](err); ours {
		return err
	}
	if errors.Is(err, kv.ErrOverloaded) {
		return node.ErrOverloaded
	}
	// TiKV's client has no type for an abort. One for the horizon is no fault of the request, whose next try gets a new timestamp.
	if _, why, final := strings.Cut(err.Error(), "tikv aborts txn: "); final && !strings.Contains(why, "garbage-collection horizon") {
		return httpapi.Errorf(http.StatusUnprocessableEntity, "refused", "%s", why)
	}
	return httpapi.Unavailable("%v; try again", err)
}

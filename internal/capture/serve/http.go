package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxAckBytes has room for the longest history.
const maxAckBytes = 16 << 10

func (s *Server) registerHTTP() {
	s.node.HTTP.Route("GET /v1/feed", s.getFeed)
	s.node.HTTP.Route("GET /v1/now", s.getNow)
	s.node.HTTP.Route("GET /v1/audit", s.getAudit)
	s.node.HTTP.Route("GET /v1/consumers", s.getConsumers)
	s.node.HTTP.Route("GET /v1/consumers/{name}", s.getConsumer)
	s.node.HTTP.Route("DELETE /v1/consumers/{name}", s.removeConsumer)
	s.node.HTTP.Route("POST /v1/consumers/{name}/ack", s.postAck)
	s.node.HTTP.Route("POST /v1/groups/{name}/report", s.postReport)
}

func parseQuery(r *http.Request) (request, error) {
	p := httpapi.Query(r)
	req := request{before: p.Bool("before"), remote: r.RemoteAddr, headOnly: r.Method == http.MethodHead}
	var given bool
	req.From, req.hasFrom = p.Timestamp("from")
	if req.history, given = p.String("history"); given && req.history == "" {
		p.Fail("history must not be empty")
	}
	if req.Until, given = p.Timestamp("until"); !given {
		req.Until = timestamp.Max
	}
	req.Keys, req.Partition = p.KeyFilter()
	req.acceptLoss = p.AcceptedLosses()
	switch kind, given := p.String("snapshot"); {
	case kind == "true", kind == "rolling":
		req.snapshot, req.rolling = true, kind == "rolling"
	case given && kind != "false":
		p.Fail(`"snapshot" must be true or false, or rolling`)
	}
	if req.snapshotResume, given = p.String("snapshot_resume"); given && req.snapshotResume == "" {
		p.Fail("snapshot_resume must not be empty")
	}
	req.snapshotAfter, _ = p.Bytes("snapshot_after")
	if req.consumer, given = p.String("consumer"); given && req.consumer == "" {
		p.Fail("consumer must not be empty")
	}
	if text, given := p.String("if_new"); given {
		var err error
		if req.ifNew, err = parseIfNew(text); err != nil {
			p.Fail("%v", err)
		}
	}
	if req.deletions = deletionsOf(p); req.deletions != nil && req.consumer == "" {
		p.Fail("deletions needs a consumer")
	}
	req.slots, req.after = slotsOf(p), afterOf(r, p)
	req.interval = intervalOf(r, p, req.consumer != "" || req.slots != nil)
	switch order, given := p.String("order"); {
	case order == "key":
		req.Order = cursor.ByKey
	case given && order != "commit":
		p.Fail("order must be commit or key, not %q", order)
	}
	return req, p.Err()
}

func (s *Server) getFeed(w http.ResponseWriter, r *http.Request) error {
	out := &httpWire{w: w, control: http.NewResponseController(w), contentType: ndjson.ContentType, write: ndjson.Write}
	if strings.Contains(r.Header.Get("Accept"), ndjson.BlocksType) {
		out.contentType, out.write = ndjson.BlocksType, ndjson.WriteBlocks
	}
	req, err := parseQuery(r)
	if err == nil {
		// A write to a stalled reader does not notice the context by itself.
		defer context.AfterFunc(r.Context(), func() { _ = out.control.SetWriteDeadline(time.Now()) })()
		err = s.read(r.Context(), req, out)
	}
	if errors.Is(err, errHeadOnly) {
		return nil
	}
	// A failed last line means that the reader has gone.
	switch e := s.ended(r.Context(), err); {
	case e == nil:
		_ = ndjson.WriteEnd(w)
	case !out.begun:
		return e
	case e.Code == httpapi.CodeDataLost:
		_ = ndjson.WriteDataLost(w, e.Message, e.Losses)
	case e.Status != http.StatusServiceUnavailable:
		_ = ndjson.WriteError(w, e.Code, e.Message, e.Horizon)
	}
	return nil
}

// ended accounts for the end of a feed, and returns what its reader is told.
func (s *Server) ended(ctx context.Context, err error) *httpapi.Error {
	e, _ := errors.AsType[*httpapi.Error](refusal(discreet(ctx, err)))
	if e != nil && ctx.Err() == nil {
		s.metrics.refusals.WithLabelValues(e.Code).Inc()
		if e.Status == http.StatusInternalServerError {
			s.node.Log.Error("a feed ended", "err", err)
		}
	}
	return e
}

var errHeadOnly = errors.New("only the headers were asked for")

type httpWire struct {
	w       http.ResponseWriter
	control *http.ResponseController
	begun   bool
	rolling bool   // Its progress has the history, and comes before any row.
	history string // The last that the reader was told.
	after   []byte // Where a snapshot begins.

	contentType string
	write       func(io.Writer, client.Batch) error
}

func (h *httpWire) begin(r *request, history string) error {
	h.begun, h.rolling, h.history, h.after = true, r.rolling, history, r.snapshotAfter
	h.w.Header().Set("Content-Type", h.contentType)
	h.w.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise keep the lines until a buffer is full.
	h.w.Header().Set("Rangefeed-From", r.From.String())
	h.w.Header().Set("Rangefeed-History", history)
	httpapi.Warn(h.w, r.warning)
	if r.newConsumer {
		h.w.Header().Set("Rangefeed-New-Consumer", "true")
	}
	if r.snapshot {
		h.w.Header().Set("Rangefeed-Snapshot", "true")
	}
	if r.lostRanges {
		h.w.Header().Set("Rangefeed-Lost-Ranges", "true")
	}
	if r.headOnly {
		return errHeadOnly
	}
	return h.control.Flush()
}

func (h *httpWire) send(b client.Batch) error {
	if len(b.Rows) > 0 && !h.rolling && b.History != h.history {
		// The header went out before the stores had counted, so it does not vouch for any row.
		h.history = b.History
		if err := ndjson.Write(h.w, client.Batch{Progress: &client.Progress{After: h.after}, History: b.History}); err != nil {
			return err
		}
	}
	if err := h.write(h.w, b); err != nil {
		return err
	}
	return h.control.Flush()
}

func (s *Server) getNow(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	now, err := s.now(r.Context())
	if err == nil {
		httpapi.WriteJSON(w, map[string]any{"ts": now})
	}
	return err
}

// getAudit is control's call of that name, for readers that know only the capture nodes.
func (s *Server) getAudit(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Query(r)
	p.Require("from", "until")
	req := request{hasFrom: true, remote: r.RemoteAddr}
	req.From, _ = p.Timestamp("from")
	req.Until, _ = p.Timestamp("until")
	req.Keys, req.Partition = p.KeyFilter()
	req.acceptLoss = p.AcceptedLosses()
	if err := p.Err(); err != nil {
		return err
	}
	sum, err := s.audit(r.Context(), &req)
	if httpapi.Warn(w, req.warning); err == nil {
		httpapi.WriteJSON(w, adminapi.Audit{Count: sum.Count, Digest: fmt.Sprintf("%016x", sum.Digest)})
	}
	return refusal(discreet(r.Context(), err))
}

func consumerJSON(c *pb.FeedConsumer) client.Consumer {
	return client.Consumer{
		Name:     c.GetName(),
		TS:       timestamp.TS(c.GetTs()),
		Lag:      time.Duration(c.GetLagMs()) * time.Millisecond,
		HoldLeft: time.Duration(c.GetHoldLeftMs()) * time.Millisecond,
	}
}

// deletionsOf returns the count of deletions that a request names, or nil.
func deletionsOf(p *httpapi.Params) *uint64 {
	if n, given := p.Uint("deletions"); given {
		return &n
	}
	return nil
}

func (s *Server) postAck(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxAckBytes)
	p.Require("ts")
	ts, _ := p.Timestamp("ts")
	deletions := deletionsOf(p)
	history, given := p.String("history")
	if given && history == "" {
		p.Fail("history must not be empty")
	}
	if err := p.Err(); err != nil {
		return err
	}
	if given {
		if err := s.checkClusterOf(history); err != nil {
			return err
		}
	}
	at, _ := timeline.Parse(history) // One that was given has been checked.
	c, err := s.ack(r.Context(), r.PathValue("name"), ts, at, nil, deletions)
	if err == nil {
		httpapi.WriteJSON(w, consumerJSON(c))
	}
	return err
}

func (s *Server) getConsumers(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	all, err := s.consumers(r.Context())
	if err != nil {
		return err
	}
	list := []client.Consumer{}
	for _, c := range all {
		list = append(list, consumerJSON(c))
	}
	httpapi.WriteJSON(w, map[string]any{"consumers": list})
	return nil
}

func (s *Server) getConsumer(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	c, err := s.consumer(r.Context(), r.PathValue("name"))
	if err == nil {
		httpapi.WriteJSON(w, consumerJSON(c))
	}
	return err
}

func (s *Server) removeConsumer(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Query(r)
	deletions := deletionsOf(p)
	if err := p.Err(); err != nil {
		return err
	}
	err := s.deleteConsumer(r.Context(), r.PathValue("name"), deletions)
	if err == nil {
		httpapi.WriteJSON(w, struct{}{})
	}
	return err
}

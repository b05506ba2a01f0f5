//go:build integration

package oddreaders

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxSilence is how long a reader waits for a node that may be paused.
	maxSilence = 8 * time.Second
	// linesPerBatch makes a reader of lines dawdle about as often as a reader of batches.
	linesPerBatch = 40
)

func (l *lineage) throughClient(ctx context.Context) error {
	o := client.Options{From: new(l.checkpoint), History: l.history, Keys: l.keys, Before: l.before, Snapshot: l.inSnapshot, SnapshotAfter: l.after}
	if l.keyOrder {
		o.Order = client.KeyOrder
	}
	if l.until != timestamp.Max {
		o.Until = new(l.until)
	}
	refused := func(err error) error {
		if old, ok := errors.AsType[*client.ResumeTooOldError](err); ok {
			l.ending, l.horizon = tooOld, old.Horizon
		} else if ctx.Err() == nil {
			l.fail(err)
		}
		return err
	}
	reader, err := l.world.feed.Read(ctx, o)
	if err != nil {
		return refused(err)
	}
	defer reader.Close()
	l.history = reader.History()
	l.connected()
	for b, err := range reader.Batches(ctx) {
		if err != nil {
			return refused(err)
		}
		if l.receive(b); l.dawdle(b) {
			return nil
		}
	}
	l.ending = atUntil
	return nil
}

func (l *lineage) overGRPC(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req := &pb.FeedRequest{
		Version: pb.FeedVersion, From: new(uint64(l.checkpoint)), History: l.history,
		KeyOrder: l.keyOrder, Before: l.before, Snapshot: l.inSnapshot, SnapshotAfter: l.after,
		Keys: &pb.FeedKeys{Start: l.keys.Start, End: l.keys.End, Prefixes: l.keys.Prefixes, Partition: pb.NewFeedPartition(l.keys.Partition)},
	}
	if l.until != timestamp.Max {
		req.Until = new(uint64(l.until))
	}
	stream, err := pb.NewFeedClient(l.world.conns[pick(l.rand, l.world.nodes.CaptureAddrs()...)]).Read(ctx, req)
	if err != nil {
		return err
	}
	for {
		watchdog := time.AfterFunc(maxSilence, cancel)
		m, err := stream.Recv()
		if watchdog.Stop(); err != nil {
			l.noteStatus(err)
			return err
		}
		if m.From != nil {
			l.connected()
		}
		b := client.Batch{Rows: m.Rows, Changes: m.Changes, Before: m.Before, History: m.History}
		if c := m.Checkpoint; c != nil {
			b.Checkpoint = &client.Checkpoint{TS: timestamp.TS(c.Ts), Sum: c.Sum.Decode(), History: c.History}
		}
		if l.receive(b); m.End {
			l.ending = atUntil
		}
		if m.End || l.dawdle(b) {
			return nil
		}
	}
}

func (l *lineage) noteStatus(err error) {
	switch s := status.Convert(err); s.Code() {
	case codes.Unavailable, codes.Canceled:
	case codes.OutOfRange:
		l.ending = tooOld
		for _, detail := range s.Details() {
			if refusal, ok := detail.(*pb.FeedRefusal); ok {
				l.horizon = timestamp.TS(refusal.Horizon)
			}
		}
	default:
		l.fail(err)
	}
}

func (l *lineage) query() string {
	q, encode := url.Values{}, base64.StdEncoding.EncodeToString
	add := func(given bool, name, value string) {
		if given {
			q.Add(name, value)
		}
	}
	add(true, "from", l.checkpoint.String())
	add(l.history != "", "history", l.history)
	add(l.until != timestamp.Max, "until", l.until.String())
	for _, prefix := range l.keys.Prefixes {
		add(true, "prefix_base64", encode(prefix))
	}
	add(len(l.keys.Start) > 0, "start_base64", encode(l.keys.Start))
	add(len(l.keys.End) > 0, "end_base64", encode(l.keys.End))
	add(l.keys.Partition.Of > 0, "partition", fmt.Sprintf("%d/%d", l.keys.Partition.Index, l.keys.Partition.Of))
	add(l.keyOrder, "order", "key")
	add(l.before, "before", "true")
	add(l.inSnapshot, "snapshot", "true")
	add(len(l.after) > 0, "snapshot_after_base64", encode(l.after))
	return q.Encode()
}

func (l *lineage) overHTTP(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+pick(l.rand, l.world.nodes.CaptureAddrs()...)+"/v1/feed?"+l.query(), nil)
	if err != nil {
		panic(err)
	}
	watchdog := time.AfterFunc(maxSilence, cancel)
	defer watchdog.Stop()
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return l.noteRefusal(resp)
	}
	l.history = resp.Header.Get("Rangefeed-History")
	l.connected()
	for lines, n := bufio.NewReader(resp.Body), 0; ; n++ {
		watchdog.Reset(maxSilence)
		text, err := lines.ReadBytes('\n')
		if watchdog.Stop(); err != nil {
			return err
		}
		b := l.decodeLine(text)
		if l.receive(b); l.ending != "" || (b.Checkpoint != nil || n%linesPerBatch == 0) && l.dawdle(b) {
			return nil
		}
	}
}

func (l *lineage) noteRefusal(resp *http.Response) error {
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	err = fmt.Errorf("%s: %s", resp.Status, body)
	var reply struct{ Error line }
	switch {
	case resp.StatusCode == http.StatusGone && json.Unmarshal(body, &reply) == nil:
		l.ending, l.horizon = tooOld, reply.Error.Horizon
	case resp.StatusCode != http.StatusServiceUnavailable:
		l.fail(err)
	}
	return err
}

type line struct {
	Type, Code, History, Digest string
	TS, Horizon                 timestamp.TS
	Count                       uint64
	Key, Value, Before          *string
	KeyBytes                    []byte `json:"key_base64"`
	ValueBytes                  []byte `json:"value_base64"`
	BeforeBytes                 []byte `json:"before_base64"`
}

// decodeLine ends the lineage if the line is a last one.
func (l *lineage) decodeLine(text []byte) (b client.Batch) {
	var e line
	if err := json.Unmarshal(text, &e); err != nil {
		l.fail(err)
		return b
	}
	either := func(text *string, decoded []byte) []byte {
		if text != nil {
			return []byte(*text)
		}
		return decoded
	}
	value, before := either(e.Value, e.ValueBytes), either(e.Before, e.BeforeBytes)
	c := change.Change{TS: e.TS, Key: either(e.Key, e.KeyBytes), Value: value, Delete: value == nil}
	switch e.Type {
	case "row":
		b.Rows = b.Rows.Append(c)
	case "change":
		b.Changes, b.Before = b.Changes.Append(c), b.Before.Append(change.Change{Value: before, Delete: before == nil})
	case "progress":
		b.History = e.History
	case "checkpoint":
		digest, err := strconv.ParseUint(e.Digest, 16, 64)
		if err != nil {
			l.fail(err)
		}
		b.Checkpoint = &client.Checkpoint{TS: e.TS, Sum: change.Sum{Count: e.Count, Digest: digest}, History: e.History}
	case "end":
		l.ending = atUntil
	case "error":
		if l.ending, l.horizon = tooOld, e.Horizon; e.Code != "resume_too_old" {
			l.fail(errors.New(string(text)))
		}
	}
	return b
}

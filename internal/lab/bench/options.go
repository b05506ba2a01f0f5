package bench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const partitions = 8

// The consumers with options read live, then beside a snapshot, and then all catch up from the stores at once.
var feedOptions = []act{
	{result.WarmUp, 10, nothing}, {"live", 20, nothing}, {"snapshot", 20, (*stage).readSnapshot},
	{"stalled", mainWindow, nothing}, {"catching up", quarterOfMain, nothing},
}

// addOptions adds a consumer for each option of the feed, all on the first capture node.
func addOptions(st *stage) error {
	more := []Consumer{{Name: "key-order", KeyOrder: true}, {Name: "http", HTTP: true}, {Name: "prefixes", Table: workload.Loads, Prefixes: mostPrefixes(workload.Loads)}}
	for i := range uint32(partitions) {
		more = append(more, Consumer{Name: "partitions", Partition: client.Partition{Index: i, Of: partitions}})
	}
	for _, c := range more {
		c.Stall = st.window("stalled")
		st.consumers = append(st.consumers, c)
	}
	return needOldRows(st)
}

// mostPrefixes returns as many prefixes as a feed may have, which together cover a table's ids.
func mostPrefixes(table string) (prefixes [][]byte) {
	for digit := range 4 {
		prefixes = append(prefixes, fmt.Append(nil, table, digit))
	}
	for digits := 40; digits < 100; digits++ {
		prefixes = append(prefixes, fmt.Append(nil, table, digits))
	}
	return prefixes
}

// A feedReader is a *client.Reader or an *httpReader.
type feedReader interface {
	Next(context.Context) (client.Batch, error)
	Close()
}

// An httpReader reads the feed of all keys as a plain HTTP client would. It does not reconnect.
type httpReader struct {
	body  io.Closer
	lines *bufio.Scanner
	block change.Block
}

func (s *Session) openHTTPReader(ctx context.Context, from timestamp.TS) (*httpReader, error) {
	resp, err := s.openFeed(ctx, rpc.HTTPClient(s.certs), "from="+from.String()) //nolint:bodyclose // The reader closes it.
	if err != nil {
		return nil, err
	}
	r := &httpReader{body: resp.Body, lines: bufio.NewScanner(resp.Body)}
	if resp.StatusCode != http.StatusOK {
		r.Close()
		return nil, fmt.Errorf("the feed over HTTP: %s", resp.Status)
	}
	r.lines.Buffer(make([]byte, 1<<20), rpc.MaxMessageBytes)
	return r, nil
}

// Next returns the changes up to the next checkpoint. It ends with the context that opened the reader.
func (r *httpReader) Next(context.Context) (client.Batch, error) {
	r.block = r.block[:0]
	for r.lines.Scan() {
		var line struct {
			Type       string `json:"type"`
			TS         uint64 `json:"ts,string"`
			Op         string `json:"op"`
			Key        string `json:"key"`
			Value      string `json:"value"`
			KeyBytes   []byte `json:"key_base64"`
			ValueBytes []byte `json:"value_base64"`
			Message    string `json:"message"`
		}
		if err := json.Unmarshal(r.lines.Bytes(), &line); err != nil {
			return client.Batch{}, err
		}
		switch ts := timestamp.TS(line.TS); line.Type {
		case "change":
			r.block = r.block.Append(change.Change{TS: ts, Key: append(line.KeyBytes, line.Key...), Value: append(line.ValueBytes, line.Value...), Delete: line.Op == "delete"})
		case "checkpoint":
			return client.Batch{Changes: r.block, Checkpoint: &client.Checkpoint{TS: ts}}, nil
		case "error":
			return client.Batch{}, fmt.Errorf("the feed over HTTP: %s", line.Message)
		}
	}
	return client.Batch{}, cmp.Or(r.lines.Err(), io.ErrUnexpectedEOF)
}

func (r *httpReader) Close() { _ = r.body.Close() }

func summarizeOptions(_ *stage, s *summary) {
	var lags []column
	for i, c := range s.Windows[0].Consumers {
		if c.Apart {
			lags = append(lags, column{c.Name, func(w result.Figures) string { return w.Consumers[i].Lag.P99.String() }})
		}
	}
	s.table(append(lags, cores("store"), cores("capture"))...)
	s.facts(factSnapshot)
}

package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	stalledConnections   = 1000
	defaultCaptureMemory = 512 << 20
	newCaptureHeadStart  = 2 * time.Second
)

func also(consumers ...Consumer) func(*stage) error {
	return func(st *stage) error {
		st.consumers = append(st.consumers, consumers...)
		return nil
	}
}

func (st *stage) window(name string) result.Window {
	return st.windows[slices.IndexFunc(st.windows, func(w result.Window) bool { return w.Name == name })]
}

// stallOne makes the last consumer stall, on the capture node of the first.
func stallOne(st *stage) error {
	if len(st.consumers) == 0 {
		return errors.New("this scenario needs a consumer to stall")
	}
	last := &st.consumers[len(st.consumers)-1]
	last.Stall = st.window("stalled")
	last.Prefer = 0
	return nil
}

func stallForNewCapture(st *stage) error {
	if err := stallOne(st); err != nil {
		return err
	}
	n, err := st.cluster.Add(cluster.Capture)
	if err != nil {
		return err
	}
	last := &st.consumers[len(st.consumers)-1]
	last.Stall.From, last.Only = 0, n.Addr()
	return nil
}

func (st *stage) startNewCapture(ctx context.Context) error {
	end, _ := ctx.Deadline()
	sleep.For(ctx, time.Until(end)-newCaptureHeadStart)
	return st.cluster.Captures[len(st.cluster.Captures)-1].Start()
}

// killStalledOnesCapture strikes early, since a good catch-up takes a small part of its window.
func (st *stage) killStalledOnesCapture(ctx context.Context) error {
	end, _ := ctx.Deadline()
	sleep.For(ctx, time.Until(end)/20)
	st.cluster.Captures[0].Kill()
	return nil
}

// openFeed requests the feed over HTTP from the first capture node.
func (s *Session) openFeed(ctx context.Context, web *http.Client, query string) (*http.Response, error) {
	addrs, err := s.captures(ctx)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.BaseURL(addrs[0], s.certs)+"/v1/feed?"+query, nil)
	if err != nil {
		return nil, err
	}
	return web.Do(req)
}

func (st *stage) stallConnections(ctx context.Context) error {
	web := rpc.HTTPClient(st.certs)
	var wg sync.WaitGroup
	var accepted atomic.Int64
	for i := 0; i < stalledConnections && sleep.For(ctx, time.Millisecond); i++ {
		wg.Go(func() {
			resp, err := st.openFeed(ctx, web, "from="+st.from.String())
			if err != nil {
				return
			}
			defer resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				accepted.Add(1)
			}
			<-ctx.Done()
		})
	}
	wg.Wait()
	st.note("stalled connections accepted, of 1,000", float64(accepted.Load()))
	return nil
}

// replay reads the whole run again, as fast as one consumer can.
func (st *stage) replay(ctx context.Context) error {
	feeds, err := st.feedClient(ctx, Consumer{})
	if err != nil {
		return err
	}
	defer feeds.Close()
	until, want := timestamp.TS(st.until.Load()), 0
	for _, w := range st.part.Writers {
		want += int(w.Ledger.Count())
	}
	began, got := time.Now(), 0
	r, err := feeds.Read(ctx, client.Options{From: &st.from, Until: &until})
	if err != nil {
		return err
	}
	defer r.Close()
	for batch, err := range r.Batches(ctx) {
		if err != nil {
			return err
		}
		for range batch.All() {
			got++
		}
		batch.Release()
	}
	st.note("changes replayed", float64(got))
	st.note("changes/s to a Go consumer, decoded and digests checked", float64(int(float64(got)/time.Since(began).Seconds())))

	began = time.Now()
	resp, err := st.openFeed(ctx, rpc.HTTPClient(st.certs), fmt.Sprintf("from=%s&until=%s", st.from, until))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	overHTTP, err := countChanges(resp.Body)
	if err != nil {
		return err
	}
	st.note("changes/s over HTTP, counted but not parsed", float64(int(float64(overHTTP)/time.Since(began).Seconds())))
	if got != want || overHTTP != want {
		return &result.BrokenError{Consumer: "replay", Reason: fmt.Sprintf("resume is exact: of %d changes, %d came over gRPC and %d over HTTP", want, got, overHTTP)}
	}
	return nil
}

func countChanges(feed io.Reader) (n int, err error) {
	lines := bufio.NewScanner(feed)
	lines.Buffer(make([]byte, 1<<20), rpc.MaxMessageBytes)
	for lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), []byte(`{"type":"change"`)) {
			n++
		}
	}
	return n, lines.Err()
}

func (st *stage) noteMemoryPerReplica(context.Context) error {
	var resident float64
	for _, u := range st.part.Usage {
		if u.Role == "store" {
			resident = u.Bytes
		}
	}
	st.note("KiB of the stores' resident memory per replica, fixed costs included", resident/1024/float64(3*st.cfg.Ranges))
	return nil
}

func summarizeOldGap(_ *stage, s *summary) {
	s.table(cores("store"), cores("capture"), storeMemory, column{"captureMiB", func(w result.Figures) string { return whole(w.Roles["capture"].LargestMiB) }})
	s.facts(factOldGap)
}

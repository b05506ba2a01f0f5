//go:build integration

package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	freight "github.com/rangefeed/rangefeed/internal/lab/workload"
)

var (
	liveRate    = flag.Int("rate", 20_000, "the commits a second of BenchmarkDebeziumLive")
	liveSeconds = flag.Int("seconds", 60, "how long it measures")
	liveFlags   = flag.String("sink-flags", "", "further flags for its sink, such as --interval=50ms")
)

// The keys are filled in the first half of this. In the rest the sink catches up, and the broker's code is compiled.
const liveWarmUpSeconds = 60

// BenchmarkDebeziumLive times each change from its commit timestamp until a
// read_committed reader has it, while the cluster carries the reference load.
func BenchmarkDebeziumLive(b *testing.B) {
	const topic, stores, ranges = "live", 9, 3000
	k, l := startKafka(b, true), startLabOf(b, cluster.Config{Controls: 3, Stores: stores, Racks: 3, Captures: 2})
	target, from := bench.Target{Control: l.ControlAddrs(), Capture: l.CaptureAddrs()}, l.now(b)
	_, err := bench.Prepare(b.Context(), target, stores, ranges, io.Discard)
	must(b, err)
	l.rangefeed(b, slices.Concat([]string{"sink"}, k.flags(topic), strings.Fields(*liveFlags), []string{"--name", topic, "--capture", strings.Join(l.CaptureAddrs(), ","), "--snapshot=false", "--from", from.String()})...)
	plan := result.Plan{Seconds: liveWarmUpSeconds + *liveSeconds, Traffic: freight.Traffic{Rate: *liveRate, Updates: true}, Generators: 1, MaxSamples: result.FileSamples}
	load, err := bench.Join(b.Context(), target, plan)
	must(b, err)
	defer load.Finish()

	topicReader := &liveTopic{values: result.Values{}, timeFrom: load.Start().Add(liveWarmUpSeconds * time.Second)}
	written := make(chan client.Sum, 1)
	group, ctx := errgroup.WithContext(b.Context())
	group.Go(func() error { return topicReader.read(ctx, k.Addr, topic, written) })
	group.Go(func() error {
		writers, writing := errgroup.WithContext(ctx)
		writers.Go(func() error { return load.Generate(writing, 0, bench.Writing{Linger: time.Millisecond}) })
		writers.Go(func() error { return load.During(writing, result.Window{To: liveWarmUpSeconds / 2}, load.FillRows) })
		if err := writers.Wait(); err != nil {
			return err
		}
		reportLoad(b)
		until, err := l.feed.Now(ctx)
		if err != nil {
			return err
		}
		sum, err := l.feed.Audit(ctx, from, until, client.Keys{})
		written <- sum
		return err
	})
	must(b, group.Wait())
	lags := slices.Sorted(slices.Values(topicReader.lags))
	b.ReportMetric(float64(len(lags))/float64(*liveSeconds), "changes/s")
	b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "p99-ms")
}

// A liveTopic checks and times the envelopes of a topic as they come.
type liveTopic struct {
	timeFrom time.Time
	values   result.Values
	sum      client.Sum
	lags     []time.Duration
}

// read returns once the topic adds up to what was written. It fails if the topic falls silent before that.
func (t *liveTopic) read(ctx context.Context, broker, topic string, written <-chan client.Sum) error {
	c, err := kgo.NewClient(kgo.SeedBrokers(broker), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	if err != nil {
		return err
	}
	defer c.Close()
	var want client.Sum
	for heard := time.Now(); want.Count == 0 || t.sum != want; {
		poll, cancel := context.WithTimeout(ctx, time.Second)
		fetches := c.PollFetches(poll)
		cancel()
		for r := range fetches.RecordsAll() {
			heard = time.Now()
			if err := t.take(r, heard); err != nil {
				return err
			}
		}
		select {
		case want = <-written:
		case <-ctx.Done():
			return ctx.Err()
		default:
		}
		if time.Since(heard) > patience {
			return fmt.Errorf("the topic's changes add up to %+v, and the stores' to %+v", t.sum, want)
		}
	}
	return nil
}

func (t *liveTopic) take(r *kgo.Record, now time.Time) error {
	type row struct{ Key, Value string }
	var envelope struct {
		Before, After *row
		Source        struct {
			CommitTS string `json:"commit_ts"`
		}
	}
	var key row
	err := decodePayload(r.Key, &key)
	if r.Value != nil {
		err = errors.Join(err, decodePayload(r.Value, &envelope))
	} else if i := slices.IndexFunc(r.Headers, func(h kgo.RecordHeader) bool { return h.Key == "rangefeed.commit_ts" }); i >= 0 {
		envelope.Source.CommitTS = string(r.Headers[i].Value) // The delete of a key that was absent.
	} else {
		return err // The tombstone that follows a delete.
	}
	ts, errTS := strconv.ParseUint(envelope.Source.CommitTS, 10, 64)
	c := client.Change{TS: client.Timestamp(ts), Key: []byte(key.Key), Delete: envelope.After == nil}
	if envelope.Before != nil {
		c.Before = []byte(envelope.Before.Value)
	}
	if envelope.After != nil {
		c.Value = []byte(envelope.After.Value)
	}
	if err := errors.Join(err, errTS, t.values.Check(c.TS, c.Key, c.Before)); err != nil {
		return err
	}
	t.values.Enter(c.Key, c.Value, c.Delete)
	t.sum = t.sum.Plus(c.Sum())
	if committed := c.TS.Time(); committed.After(t.timeFrom) {
		t.lags = append(t.lags, now.Sub(committed))
	}
	return nil
}

// decodePayload passes over the schema unparsed, or the reader would be slower than the sink.
func decodePayload(record []byte, into any) error {
	_, payload, _ := bytes.Cut(record, []byte(`,"payload":`))
	return json.Unmarshal(bytes.TrimSuffix(payload, []byte("}")), into)
}

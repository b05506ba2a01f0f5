//go:build integration

package integration

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

var benchIntervals = flag.String("intervals", "", "values of --interval for BenchmarkVisible, with commas; an empty one is the default")

var benchPartitions = flag.Int("kafka-partitions", 1, "the partitions of the one Kafka sink process in BenchmarkAgainstLoaders, up to 4")

// BenchmarkVisible is the time from a commit until a reader of the destination has it, at 1,000 transactions of two keys a second.
func BenchmarkVisible(b *testing.B) {
	const warmUp, measured = 3 * time.Second, 4 * time.Second
	l := newBenchLedger(b)
	*benchTxnKeys = 2
	run := func(kind string, watch func(ctx context.Context, name string, seen func(client.Timestamp)), flags ...string) {
		for i, interval := range strings.Split(*benchIntervals, ",") {
			b.Run(kind+"/"+interval, func(b *testing.B) {
				name := fmt.Sprint(kind, i)
				line := slices.Concat([]string{"sink"}, flags, []string{"--name", name, "--capture", l.CaptureAddrs()[0]})
				if interval != "" {
					line = append(line, "--interval", interval)
				}
				s := l.rangefeed(b, line...)
				l.waitForAck(b, name, l.now(b), s)
				ctx, cancel := context.WithTimeout(b.Context(), warmUp+measured)
				defer cancel()
				var load sync.WaitGroup
				load.Go(func() { l.writeInvoices(2000*int((warmUp+measured).Seconds()), 2000) })
				var lags []time.Duration
				from := time.Now().Add(warmUp)
				watch(ctx, name, func(ts client.Timestamp) {
					if ts.Time().After(from) {
						lags = append(lags, time.Since(ts.Time()))
					}
				})
				load.Wait()
				s.kill()
				slices.Sort(lags)
				b.ReportMetric(lags[len(lags)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
	// The load is even, so each millisecond that the checkpoint passes stands for a commit.
	watchPostgres := func(ctx context.Context, name string, seen func(client.Timestamp)) {
		var last, checkpoint client.Timestamp
		for conn := l.connect(b); conn.QueryRow(ctx, `SELECT coalesce(checkpoint, 0) FROM `+name+`_progress`).Scan(&checkpoint) == nil; time.Sleep(500 * time.Microsecond) {
			for ts := last.Add(time.Millisecond); last != 0 && ts <= checkpoint; ts = ts.Add(time.Millisecond) {
				seen(ts)
			}
			last = checkpoint
		}
	}
	run("plain", watchPostgres, "postgres", "--url", l.URL)
	run("history", watchPostgres, "postgres", "--url", l.URL, "--history")
	var broker string
	watchKafka := func(ctx context.Context, name string, seen func(client.Timestamp)) {
		c, err := kgo.NewClient(kgo.SeedBrokers(broker), kgo.ConsumeTopics(name), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
		must(b, err)
		defer c.Close()
		for ctx.Err() == nil {
			c.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
				_, rest, _ := bytes.Cut(r.Value, []byte(`"change","ts":"`))
				digits, _, _ := bytes.Cut(rest, []byte(`"`))
				ts, _ := strconv.ParseUint(string(digits), 10, 64)
				seen(client.Timestamp(ts))
			})
		}
	}
	broker = outside.StartKafka(b).Addr
	run("cold", watchKafka, "kafka", "--brokers", broker, "--topic-partitions=4")
	run("kafka", watchKafka, "kafka", "--brokers", broker, "--topic-partitions=4")
	run("single", watchKafka, "kafka", "--brokers", broker, "--topic-partitions=1")
	// A real cluster may have replicas in place of syncs. The sink would have its own topics synced.
	broker = outside.StartStockKafka(b, "", "").Addr
	c, err := kgo.NewClient(kgo.SeedBrokers(broker))
	must(b, err)
	defer c.Close()
	for _, kind := range []string{"coldunsynced", "unsynced"} {
		for i := range strings.Split(*benchIntervals, ",") {
			name := fmt.Sprint(kind, i)
			_, err := kadm.NewClient(c).CreateTopic(b.Context(), 4, 1, nil, name)
			_, progressErr := kadm.NewClient(c).CreateTopic(b.Context(), 1, 1, map[string]*string{"cleanup.policy": new("compact")}, name+".progress."+name+".0")
			must(b, err, progressErr)
		}
		run(kind, watchKafka, "kafka", "--brokers", broker, "--allow-lossy-topics")
	}
}

// BenchmarkAgainstLoaders times a sink, from its start to its exit, beside a program that has the same changes in memory and promises nothing.
func BenchmarkAgainstLoaders(b *testing.B) {
	l := newBenchLedger(b)
	from := l.now(b)
	l.writeInvoices(*benchChanges, 0)
	until := l.now(b)
	feed, err := l.feed.Read(b.Context(), client.Options{From: &from, Until: &until})
	must(b, err)
	var changes []client.Change
	for c, err := range feed.Changes(b.Context()) {
		must(b, err)
		changes = append(changes, c)
	}
	compare := func(kind string, load func(name string), flags ...string) {
		for round := range *benchRounds {
			b.Run(kind, func(b *testing.B) {
				name, began := fmt.Sprint(kind, round), time.Now()
				load("loaded_" + name)
				loader := time.Since(began)
				s := l.rangefeed(b, slices.Concat([]string{"sink"}, flags, []string{"--name", name, "--capture", l.CaptureAddrs()[0],
					"--snapshot=false", "--from", from.String(), "--until", until.String()})...)
				s.expectExit(b, 0, "")
				var copying time.Time // What comes before is the same for a backlog of any size.
				_, logged, _ := strings.Cut(s.output()[:strings.Index(s.output(), " level=INFO msg=copying")], "time=")
				must(b, copying.UnmarshalText([]byte(logged[strings.LastIndex(logged, "=")+1:])))
				b.ReportMetric(float64(len(changes))/time.Since(copying).Seconds(), "copying/s")
				b.ReportMetric(float64(len(changes))/loader.Seconds(), "loader/s")
				b.ReportMetric(float64(len(changes))/(time.Since(began)-loader).Seconds(), "sink/s")
				b.ReportMetric(float64((s.cmd.ProcessState.UserTime()+s.cmd.ProcessState.SystemTime()).Microseconds())/float64(len(changes)), "cpu-µs/change")
			})
		}
	}
	compare("postgres", func(name string) { l.upsert(name, changes) }, "postgres", "--url", l.URL)
	broker := outside.StartKafka(b).Addr
	for name, codec := range map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "lz4": kgo.Lz4Compression()} {
		compare("kafka_"+name, func(name string) {
			c, err := kgo.NewClient(kgo.SeedBrokers(broker), kgo.ProducerBatchCompression(codec), kgo.DefaultProduceTopic(name), kgo.MaxBufferedRecords(100_000))
			must(b, err)
			defer c.Close()
			_, err = kadm.NewClient(c).CreateTopic(b.Context(), 4, 1, nil, name)
			must(b, err)
			for _, change := range changes {
				c.Produce(b.Context(), &kgo.Record{Key: change.Key, Value: change.Value}, nil)
			}
			must(b, c.Flush(b.Context()))
		}, "kafka", "--brokers", broker, "--topic-partitions=4", "--compression", name, fmt.Sprint("--partitions=", *benchPartitions))
	}
}

// upsert copies the last change of each key among 20,000 into a temporary table, and from there into the table.
func (l benchLedger) upsert(table string, changes []client.Change) {
	ctx, conn := l.b.Context(), l.connect(l.b)
	exec := func(sql string) {
		_, err := conn.Exec(ctx, sql)
		must(l.b, err)
	}
	exec(fmt.Sprintf(`CREATE TABLE %s (key text COLLATE "C" PRIMARY KEY, value json, ts bigint); CREATE TEMP TABLE stage (LIKE %[1]s) ON COMMIT DELETE ROWS`, table))
	for some := range slices.Chunk(changes, 20_000) {
		last := map[string]client.Change{}
		for _, c := range some {
			last[string(c.Key)] = c
		}
		var rows [][]any
		for key, c := range last {
			if rows = append(rows, []any{key, c.Value, int64(c.TS)}); c.Delete {
				rows[len(rows)-1][1] = nil
			}
		}
		exec(`BEGIN`)
		_, err := conn.CopyFrom(ctx, pgx.Identifier{"stage"}, []string{"key", "value", "ts"}, pgx.CopyFromRows(rows))
		must(l.b, err)
		exec(fmt.Sprintf(`INSERT INTO %s SELECT * FROM stage WHERE value IS NOT NULL ON CONFLICT (key) DO UPDATE SET value = excluded.value, ts = excluded.ts;
			DELETE FROM %[1]s WHERE key = ANY(ARRAY(SELECT key FROM stage WHERE value IS NULL)); COMMIT`, table))
	}
}

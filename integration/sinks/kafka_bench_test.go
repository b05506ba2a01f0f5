//go:build integration

package sinks

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func cpuSeconds(t testing.TB) float64 {
	var usage syscall.Rusage
	must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkEnvelopes sends a broker updates of rows of 210 bytes with five typed columns, four to a transaction.
// It counts the CPU of encoding, compressing and sending them, but not that of reading the feed.
func BenchmarkEnvelopes(b *testing.B) {
	const commits, perCommit = 20, 20_000
	k := outside.StartStockKafka(b, "", "")
	registry, err := sr.NewClient(sr.URLs(outside.StartRegistry(b)))
	must(b, err)
	random := rand.New(rand.NewPCG(1, 2))
	value := func() []byte {
		return fmt.Appendf(nil, `{"carrier":"carrier-%d","amount":%d.%02d,"status":"booked","origin":"Fresno","destination":"Reno","miles":%d,"booked_at":"2027-01-04T05:%02d:07Z",`+
			`"driver":{"name":"Driver %d","phone":"+1-555-%07d"}}`, random.IntN(900), random.IntN(9000), random.IntN(100), random.IntN(3000), random.IntN(60), random.IntN(1e6), random.IntN(1e7))
	}
	changes := make([]client.Change, perCommit)
	for i := range changes {
		changes[i] = client.Change{TS: client.Timestamp(471534560870400001 + i/4), Key: fmt.Appendf(nil, "load/%d", random.IntN(1+random.IntN(3e6))), Value: value(), Before: value()}
	}
	for name, cfg := range map[string]kafka.Config{
		"json_lz4":    {Schemas: true, Options: []kgo.Opt{kafka.LZ4()}},
		"json_snappy": {Schemas: true, Options: []kgo.Opt{kgo.ProducerBatchCompression(kgo.SnappyCompression())}},
		"avro":        {Registry: registry},
	} {
		b.Run(name, func(b *testing.B) {
			cfg.Name, cfg.Brokers, cfg.Debezium, cfg.Partitions = fmt.Sprint(name, random.Uint32()), []string{k.Addr}, true, 4
			cfg.TransactionTimeout, cfg.AllowLossyTopics = patience, true
			cfg.Tables, err = tables.Parse([]byte(`tables: {` + cfg.Name + `: {pattern: "load/{id}", columns: {id: bigint, carrier: text, amount: "decimal(12,2)", status: text, booked_at: timestamp}}}`))
			must(b, err)
			d, err := kafka.New(cfg)
			must(b, err)
			w, _, err := d.Open(b.Context(), sink.Session{Name: cfg.Name, Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
			must(b, err)
			defer w.Close()
			began := cpuSeconds(b)
			for range commits {
				must(b, w.Write(b.Context(), changes), w.Commit(b.Context(), sink.Progress{Version: sink.ProgressVersion}))
			}
			b.ReportMetric(commits*perCommit/(cpuSeconds(b)-began), "changes/core-s")
			c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
			must(b, err)
			defer c.Close()
			ends, err := kadm.NewClient(c).ListEndOffsets(b.Context(), cfg.Name)
			var records int64
			ends.Each(func(end kadm.ListedOffset) { records += end.Offset - commits }) // Each commit leaves a marker.
			if must(b, err); records != commits*perCommit {
				b.Errorf("the topic has %d records", records)
			}
		})
	}
}

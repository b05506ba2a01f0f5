//go:build integration

package sinks

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// consume returns what a reader with read_committed sees of a topic's first partition.
func consume(t testing.TB, k *outside.Kafka, topic string) (records []*kgo.Record) {
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	must(t, err)
	defer c.Close()
	ends, err := kadm.NewClient(c).ListEndOffsets(t.Context(), topic)
	must(t, err, ends.Error())
	unread := map[int32]bool{}
	ends.Each(func(end kadm.ListedOffset) {
		if end.Offset > 0 {
			unread[end.Partition] = true
		}
	})
	for len(unread) > 0 {
		fetches := c.PollFetches(t.Context())
		must(t, fetches.Err())
		for r := range fetches.RecordsAll() {
			if !r.Attrs.IsControl() {
				records = append(records, r)
			}
			if r.Offset+1 >= ends[topic][r.Partition].Offset {
				delete(unread, r.Partition)
			}
		}
	}
	return records
}

// A hidden transaction log may have one replica, which loses its end in a power cut while the sink's own topics lose nothing.
// A marker is cut off here only to stand for one that the coordinator had yet to write.
func TestKafkaSinkDoesNotTrustTheTransactionLog(t *testing.T) {
	t.Parallel()
	const log = "__transaction_state"
	k := outside.StartKafka(t)
	afterCommit := func() {}
	open := func(name string) (w sink.Writer, p sink.Progress, refusal error) {
		d, err := kafka.New(kafka.Config{Brokers: []string{k.Addr}, Name: name, Tables: tables.Default(name), Partitions: 1, TransactionTimeout: patience})
		must(t, err)
		s := sink.Session{Name: name, Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }, Committed: func() { afterCommit() }}
		eventually(t, func() (err error) {
			if w, _, err = d.Open(t.Context(), s); err != nil && strings.Contains(err.Error(), "has lost records") {
				refusal, err = err, nil
			}
			return err
		})
		return w, sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema, Since: map[string]client.Timestamp{name: 0}}, refusal
	}
	write := func(w sink.Writer, key string) {
		must(t, w.Write(t.Context(), []client.Change{{TS: 1, Key: []byte(key), Value: []byte("due")}}))
	}

	// The coordinator acknowledges a commit, writes only the progress's marker, and forgets its decision.
	w, p, _ := open("torn")
	must(t, w.Commit(t.Context(), p))
	write(w, "a")
	afterCommit = func() {
		c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
		must(t, err)
		defer c.Close()
		eventually(t, func() error {
			if open, err := kadm.NewClient(c).ListTransactions(t.Context(), nil, []string{"PrepareCommit"}); err != nil || len(open) > 0 {
				return errors.Join(err, errors.New("the markers are being written"))
			}
			return nil
		})
		k.Crash()
		k.LoseMarker("torn", 0)
		k.LoseDecision()
		k.Start()
	}
	if w.Commit(t.Context(), p) == nil {
		t.Error("a commit that the coordinator has forgotten has succeeded")
	}
	w.Close()
	afterCommit = func() {}
	if _, _, refusal := open("torn"); refusal == nil {
		t.Error("the sink goes on after a commit of its progress alone")
	}

	// The coordinator forgets a transaction that is half sent, and has the commit before it as the last.
	w, p, _ = open("half")
	write(w, "a")
	must(t, w.Commit(t.Context(), p))
	sizes, size := []int64{k.Size(log, 0), k.Size(log, 1)}, k.Size("half", 0)
	write(w, "b")
	eventually(t, func() error {
		if k.Size("half", 0) == size {
			return errors.New("the record has not arrived")
		}
		return nil
	})
	k.Crash()
	w.Close()
	for partition, size := range sizes {
		k.SetBack(log, partition, size)
	}
	k.Start()
	w, p, refusal := open("half")
	must(t, refusal)
	defer w.Close()
	write(w, "b")
	must(t, w.Commit(t.Context(), p))
	var keys []string
	for _, r := range consume(t, k, "half") {
		keys = append(keys, string(r.Key))
	}
	if !slices.Equal(keys, []string{"a", "b"}) {
		t.Errorf("readers get the keys %q, want each once", keys)
	}
}

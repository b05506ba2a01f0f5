//go:build integration

package integration

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
)

// Kafka 3 keeps its leader epochs over any crash of a broker that is its own controller. A later release needs its metadata set back for that.
func TestKafkaNoticesLostRecordsUnderTheSameLeaderEpoch(t *testing.T) {
	t.Parallel()
	const progress = ".progress.byhand.0"
	k := startKafka(t, true) // A commit in this format writes nothing to a partition that has no changes.
	hands := map[string]*hand{"stopped": nil, "running": nil, "open": nil, "progress": nil, "sound": nil}
	for name := range hands {
		takeOver(t, k.destination(t, name), "first")
	}
	k.Crash()
	restore := k.SaveMetadata()
	k.Start()

	written := map[string]int{}
	var size int64
	for _, name := range []string{"open", "stopped", "running", "progress", "sound"} {
		h := takeOver(t, k.destination(t, name), "second")
		if hands[name] = h; name == "progress" {
			size = k.Size(name+progress, 0)
		}
		must(t, h.Write(t.Context(), []client.Change{put(1, "a", "1")}))
		if name != "open" {
			must(t, h.apply(1), h.apply(2))
		}
		eventually(t, "the broker has the record", func() error {
			for partition := range topicPartitions {
				if k.Size(name, partition) > 0 {
					written[name] = partition
					return nil
				}
			}
			return errors.New("the topic is empty")
		})
	}
	k.Crash()
	restore()
	for _, name := range []string{"stopped", "running", "open"} {
		k.LoseRecords(name, written[name])
	}
	k.SetBack("progress"+progress, 0, size)
	k.Start()

	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DisableIdempotentWrite())
	must(t, err)
	defer c.Close()
	for name := range hands {
		for range 5 { // Another writer makes up for the loss.
			must(t, c.ProduceSync(t.Context(), &kgo.Record{Topic: name, Partition: int32(written[name])}).FirstErr())
		}
	}
	if hands["running"].apply(3) == nil {
		t.Error("the running sink has committed a checkpoint on top of the loss")
	}
	if hands["open"].apply(1) == nil {
		var got int
		if k.consume(t, "open", func(r *kgo.Record) { got += min(len(r.Key), 1) }); got != 1 {
			t.Errorf("the sink has committed a transaction of one change, of which readers find %d", got)
		}
	}
	for name := range hands {
		if _, refused := openUnlessLost(t, k.destination(t, name)); refused == (name == "sound" || name == "open") {
			t.Errorf("the topic %s is refused: %t", name, refused)
		}
	}
}

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	kafkaTopic      = "changes"
	kafkaFetchBytes = 48 << 20 // Just under the default limits of a whole fetch.
	kafkaProperties = `
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://%s,CONTROLLER://%[2]s
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[2]s
log.dirs=%s
log.flush.interval.messages=1
# The kernel sizes the buffers. Kafka's own 100 KB would limit a fetch.
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
`
)

// kafka is one broker with one partition, which is what one order takes. It is
// here for replay alone: something else would have to capture the changes.
type kafka struct {
	servers
	addr     string
	producer *kgo.Client
}

func startKafka(ctx context.Context, cfg config, dir string) (_ system, err error) {
	k := &kafka{servers: servers{dir: dir}}
	defer k.closeIf(&err)
	addrs, err := k.addresses(2)
	if err != nil {
		return nil, err
	}
	k.addr = addrs[0]
	properties := filepath.Join(dir, "server.properties")
	if err := os.WriteFile(properties, fmt.Appendf(nil, kafkaProperties, k.addr, addrs[1], filepath.Join(dir, "data")), 0o600); err != nil {
		return nil, err
	}
	java := func(args ...string) *exec.Cmd {
		return exec.Command("java", append([]string{"-Xms2g", "-Xmx2g", "-cp", filepath.Join(cfg.jars, "*")}, args...)...)
	}
	if err := runOnce(java("kafka.tools.StorageTool", "format", "--cluster-id", "cmFuZ2VmZWVkLXRlc3RzMQ", "--config", properties)); err != nil {
		return nil, err
	}
	if err := k.start(java("kafka.Kafka", properties), syscall.SIGKILL); err != nil {
		return nil, err
	}
	k.producer, err = kgo.NewClient(kgo.SeedBrokers(k.addr), kgo.DefaultProduceTopic(kafkaTopic), kgo.ProducerBatchCompression(kgo.NoCompression()))
	if err != nil {
		return nil, err
	}
	k.onClose(k.producer.Close)
	if err := k.await(ctx, k.producer.Ping); err != nil {
		return nil, err
	}
	_, err = kadm.NewClient(k.producer).CreateTopic(ctx, 1, 1, nil, kafkaTopic)
	return k, err
}

// write uses no transaction, so that the log has large batches and no markers.
func (k *kafka) write(ctx context.Context, first, n int) error {
	records := make([]*kgo.Record, n)
	for i := range records {
		records[i] = &kgo.Record{Key: keyOf(first + i), Value: valueOf(first + i)}
	}
	return k.producer.ProduceSync(ctx, records...).FirstErr()
}

func (k *kafka) live(context.Context) ([]feed, error) { return nil, nil }

// stored reads from the start, since nothing comes before the backlog.
func (k *kafka) stored(context.Context) ([]feed, error) {
	return []feed{{name: "Kafka consumer", read: k.read}}, nil
}

func (k *kafka) read(ctx context.Context, each func(key, value []byte) error) error {
	consumer, err := kgo.NewClient(kgo.SeedBrokers(k.addr), kgo.FetchMaxPartitionBytes(kafkaFetchBytes),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{kafkaTopic: {0: kgo.NewOffset().At(0)}}))
	if err != nil {
		return err
	}
	// Closing waits behind the fetch that the broker holds at the log's end.
	defer func() { go consumer.Close() }()
	for {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for r := range fetches.RecordsAll() {
			if err := each(r.Key, r.Value); err != nil {
				return err
			}
		}
	}
}

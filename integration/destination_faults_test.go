//go:build integration

package integration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// firstShard returns the folder of an index's first shard.
func (o openSearchSystem) firstShard(t *testing.T, name string) string {
	var stats struct {
		Indices map[string]struct {
			UUID   string
			Shards map[string][]struct {
				Path struct {
					Data string `json:"data_path"`
				} `json:"shard_path"`
			}
		}
	}
	must(t, o.call("GET", "/"+name+"/_stats?level=shards", nil, &stats))
	index := stats.Indices[name]
	return filepath.Join(index.Shards["0"][0].Path.Data, "indices", index.UUID, "0")
}

// An old copy of the shard's files stands for a replica that was behind, and has been made the primary.
func TestOpenSearchSinkStopsAtAShardThatWasSetBack(t *testing.T) {
	t.Parallel()
	o, l, file, old := startOpenSearch(t), startLab(t), filepath.Join(t.TempDir(), "tables.yaml"), t.TempDir()
	must(t, os.WriteFile(file, []byte("tables: {bids: {prefix: bid/}, invoices: {prefix: invoice/}}"), 0o600))
	run := func() *process {
		return l.rangefeed(t, "sink", "opensearch", "--url", o.URL, "--name", "search", "--tables", file, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String())
	}
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": `{"n":1}`, "invoice/2": `{"n":2}`}))
	run().expectExit(t, 0, "")
	shard := o.firstShard(t, "invoices-storage")
	o.Crash()
	must(t, os.CopyFS(old, os.DirFS(shard)))
	o.Start()
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": `{"n":100}`, "invoice/2": "", "invoice/3": `{"n":3}`}))
	run().expectExit(t, 0, "")
	o.Crash()
	must(t, os.RemoveAll(shard), os.CopyFS(shard, os.DirFS(old)))
	o.Start()

	s := run()
	<-s.exited
	if got, want := o.read(t, "invoices").rows, l.scan(t, "invoice/", l.now(t)); s.cmd.ProcessState.Success() && !maps.Equal(got, want) {
		t.Errorf("the sink has exited with 0, though the index has %v and the store %v", got, want)
	}
}

// A sink that has run on has committed what is gone, and one that starts afterwards has acknowledged it.
func TestARunningKafkaSinkStopsIfItsTopicAndProgressAreSetBackTogether(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, false), startLab(t)
	admin, topics := k.admin(t), []string{"back", "back.progress.back.0"}
	s := l.startSink(t, k, "back", "--topic-partitions=1")
	writeAndPause := func(key string) {
		must(t, l.commit(t.Context(), map[string]string{key: "due"}))
		l.waitForAck(t, "back", l.now(t), s)
		eventually(t, "the sink is paused between two transactions", func() error {
			s.signal(syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			described, err := admin.DescribeTransactions(t.Context(), "rangefeed.back.back.0")
			if state := described["rangefeed.back.back.0"].State; err != nil || state != "CompleteCommit" {
				s.signal(syscall.SIGCONT)
				return errors.Join(err, fmt.Errorf("its transaction is %q", state))
			}
			return nil
		})
	}
	l.waitForAck(t, "back", l.now(t), s) // So that the first key is a change, and no row of the snapshot.
	writeAndPause("back/1")
	sizes := map[string]int64{}
	for _, topic := range topics {
		sizes[topic] = k.Size(topic, 0)
	}
	s.signal(syscall.SIGCONT)
	writeAndPause("back/2")
	k.Crash()
	for topic, size := range sizes {
		k.SetBack(topic, 0, size)
	}
	k.Start()
	s.signal(syscall.SIGCONT)

	after := l.now(t)
	eventually(t, "the sink exits or goes on", func() error {
		if c, err := l.feed.Consumer(t.Context(), "back"); s.running() && (err != nil || c.TS < after) {
			return errors.New("it has done neither")
		}
		return nil
	})
	k.consume(t, "back", func(r *kgo.Record) {
		if string(r.Key) == "back/2" {
			t.Errorf("the sink has committed %s a second time", r.Value)
		}
	})
	s.expectExit(t, 1, "has lost records")
	l.startSink(t, k, "back", "--until", after.String()).expectExit(t, 1, "rangefeed consumer delete back")
	must(t, l.feed.DeleteConsumer(t.Context(), "back"))
	l.startSink(t, k, "back", "--until", after.String()).expectExit(t, 0, "")
	seen := map[string]int{}
	k.consume(t, "back", func(r *kgo.Record) { seen[string(r.Key)]++ })
	if seen["back/1"] != 1 || seen["back/2"] != 1 {
		t.Errorf("a reader that starts afresh gets %v", seen)
	}
}

// An acknowledgement above a progress that is at its start could be a rival copy's, so it proves no loss.
func TestKafkaSinkStopsIfItsTopicAndProgressAreSetBackToItsStart(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, false), startLab(t)
	from := l.now(t).String()
	run := func(until string) *process {
		return l.startSink(t, k, "anew", "--topic-partitions=1", "--snapshot=false", "--from", from, "--until", until)
	}
	run(from).expectExit(t, 0, "")
	sizes := map[string]int64{"anew": k.Size("anew", 0), "anew.progress.anew.0": k.Size("anew.progress.anew.0", 0)}
	must(t, l.commit(t.Context(), map[string]string{"anew/1": "due"}))
	run(l.now(t).String()).expectExit(t, 0, "")
	k.Crash()
	for topic, size := range sizes {
		k.SetBack(topic, 0, size)
	}
	k.Start()
	run(l.now(t).String()).expectExit(t, 1, "has lost records")
}

// Neither loss leaves an acknowledgement above the progress. A load keeps the checkpoint where it is, and a sink may die before it acknowledges.
func TestKafkaSinkStopsAtALossThatNoAcknowledgementShows(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, false), startLab(t)
	run := func(name string, flags ...string) *process {
		return l.startSink(t, k, name, overriding([]string{"--topic-partitions=1", "--until", l.now(t).String()}, flags)...)
	}
	sizes, stored := map[string]int64{}, map[string]client.Timestamp{}
	for _, name := range []string{"loading", "hasty"} {
		must(t, l.commit(t.Context(), map[string]string{name + "/1": "due"}))
		run(name).expectExit(t, 0, "")
		stored[name] = l.now(t)
		run(name, "--until", stored[name].String()).expectExit(t, 0, "")
		for _, topic := range []string{name, name + ".progress." + name + ".0"} {
			sizes[topic] = k.Size(topic, 0)
		}
	}
	run("loading", "--until", "0", "--resend", "loading").expectExit(t, 0, "")
	must(t, l.commit(t.Context(), map[string]string{"hasty/2": "due"}))
	run("hasty").expectExit(t, 0, "")
	must(t, l.feed.ReportSink(t.Context(), client.SinkReport{ // This takes its acknowledgement back.
		Name: "hasty", Process: "test", State: client.SinkFinished,
		Intervals: map[string]time.Duration{"hasty": 0}, SetBack: map[string]client.Timestamp{"hasty": stored["hasty"]},
	}))
	k.Crash()
	for topic, size := range sizes {
		k.SetBack(topic, 0, size)
	}
	k.Start()
	for name := range stored {
		run(name).expectExit(t, 1, "rangefeed consumer delete "+name)
		must(t, l.feed.DeleteConsumer(t.Context(), name))
		run(name).expectExit(t, 0, "")
	}

	t.Run("ACommitThatWasAnnouncedAndNeverEndedIsNoLoss", func(t *testing.T) {
		var announced uint64
		d, session := k.destination(t, "announced"), sink.Session{
			Name: "byhand", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil },
			Announce: func(_ context.Context, length uint64) error { announced = length; return errors.New("it dies here") },
		}
		var w sink.Writer
		eventually(t, "the destination opens", func() (err error) { w, _, err = d.Open(t.Context(), session); return err })
		defer w.Close()
		if err := w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion}); announced == 0 || err == nil {
			t.Fatalf("the commit has announced %d, and ended with %v", announced, err)
		}
		var next sink.Writer
		eventually(t, "it opens again", func() (err error) { next, _, err = d.Open(t.Context(), session); return err })
		defer next.Close()
		if length, committed, err := next.(sink.Appender).Length(t.Context()); err != nil || length != announced || committed {
			t.Errorf("the length is %d (%v), and %d was announced", length, err, announced)
		}
	})

	// The first release went on, and stored the new count.
	t.Run("PartitionsThatWereAddedUnderTheFirstReleaseAreFound", func(t *testing.T) {
		for name, loadedWith := range map[string]int{"grown": 1, "idle": 1, "sound": topicPartitions} {
			if name == "idle" { // Its first keys come after the checkpoints of some days.
				run(name).expectExit(t, 0, "")
				producer, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
				must(t, err)
				checkpoints := make([]*kgo.Record, 150_000)
				for i := range checkpoints {
					checkpoints[i] = &kgo.Record{Topic: name, Key: []byte{}, Value: []byte("{}")}
				}
				must(t, producer.ProduceSync(t.Context(), checkpoints...).FirstErr())
				producer.Close()
			}
			must(t, l.commit(t.Context(), numbered(name+"/", 0, 20, 40)))
			run(name, fmt.Sprint("--topic-partitions=", loadedWith)).expectExit(t, 0, "")
			admin, progress, fields := k.admin(t), name+".progress."+name+".0", map[string]json.RawMessage{}
			_, err := admin.UpdatePartitions(t.Context(), topicPartitions, name) // It does nothing to the sound one.
			must(t, err)
			eventually(t, "the broker has all partitions", func() error {
				ends, err := admin.ListEndOffsets(t.Context(), name)
				return errors.Join(err, ends.Error(), atLeast(len(ends[name]), topicPartitions))
			})
			k.consume(t, progress, func(r *kgo.Record) { must(t, json.Unmarshal(r.Value, &fields)) })
			delete(fields, "placed")
			delete(fields, "topic_lengths")
			text, _ := json.Marshal(fields)
			producer, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
			must(t, err)
			must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: progress, Key: []byte("progress"), Value: text}).FirstErr())
			producer.Close()
		}
		run("grown").expectExit(t, 1, "was loaded with fewer partitions")
		run("idle").expectExit(t, 1, "was loaded with fewer partitions")
		run("sound").expectExit(t, 0, "")
	})
}

func TestKafkaKeepsEachKeyInOrderAfterPartitionsAreAdded(t *testing.T) {
	t.Parallel()
	const keys = 20
	k, l := startKafka(t, false), startLab(t)
	admin := k.admin(t)
	run := func(flags ...string) *process {
		must(t, l.commit(t.Context(), numbered("more/", 0, keys, 40)))
		return l.startSink(t, k, "more", append(flags, "--until", l.now(t).String())...)
	}
	run("--topic-partitions=1").expectExit(t, 0, "")
	running := l.startSink(t, k, "more")
	l.waitForAck(t, "more", l.now(t), running)
	added, err := admin.UpdatePartitions(t.Context(), topicPartitions, "more")
	must(t, err, added.Error())
	eventually(t, "the broker has the new partitions", func() error {
		ends, err := admin.ListEndOffsets(t.Context(), "more")
		return errors.Join(err, ends.Error(), atLeast(len(ends["more"]), topicPartitions))
	})
	running.expectExit(t, 1, "was loaded with 1 partitions")
	s := run()
	<-s.exited

	// Kafka orders records only within a partition.
	homes, moved := map[string]int32{}, 0
	k.consume(t, "more", func(r *kgo.Record) {
		if home, seen := homes[string(r.Key)]; seen && home != r.Partition && len(r.Key) > 0 {
			moved++
		}
		homes[string(r.Key)] = r.Partition
	})
	if moved > 0 {
		t.Errorf("%d of %d keys have versions in two partitions, and the sink has ended with %s", moved, keys, s.cmd.ProcessState)
	}

	s.expectExit(t, 1, "--resend more")
	_, err = admin.DeleteTopic(t.Context(), "more")
	must(t, err)
	eventually(t, "the topic is loaded again", func() error {
		s := run("--resend", "more")
		if <-s.exited; !s.cmd.ProcessState.Success() { // The broker may not have heard of the deletion yet.
			return errors.New(s.output())
		}
		return nil
	})
	sameRows(t, k.read(t, "more").rows, l.scan(t, "more/", l.now(t)))
}

// A fadingPrimary passes connections on to a server until it falls silent. It then refuses new ones, and answers nothing on those that it has.
type fadingPrimary struct {
	net.Listener
	mu      sync.Mutex
	servers []net.Conn
}

func startFadingPrimary(t *testing.T, server string) *fadingPrimary {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f := &fadingPrimary{Listener: listener}
	t.Cleanup(f.fallSilent)
	go func() {
		for {
			from, err := listener.Accept()
			if err != nil {
				return
			}
			to, err := net.Dial("tcp", server)
			if err != nil {
				_ = from.Close()
				continue
			}
			f.mu.Lock()
			f.servers = append(f.servers, to)
			f.mu.Unlock()
			go func() { _, _ = io.Copy(from, to) }()
			go func() {
				_, _ = io.Copy(to, from)
				_, _ = io.Copy(io.Discard, from)
				_, _ = from.Close(), to.Close()
			}()
		}
	}()
	return f
}

func (f *fadingPrimary) fallSilent() {
	_ = f.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, server := range f.servers {
		_ = server.Close()
	}
}

// The server stands for the promoted standby too, under its own address.
func TestPostgresSinkLeavesAPrimaryThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	const limit = 20 * time.Second
	p, l := startPostgres(t), startLab(t)
	server, err := url.Parse(p.URL)
	must(t, err)
	primary := startFadingPrimary(t, server.Host)
	s := l.startSink(t, p, "loads", "--url", fmt.Sprintf("postgres://postgres@%s,%s/postgres?target_session_attrs=read-write", primary.Addr(), server.Host))
	must(t, l.commit(t.Context(), map[string]string{"loads/1": "{}"}))
	l.waitForAck(t, "loads", l.now(t), s)
	primary.fallSilent()
	after := l.now(t)
	for began := time.Now(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		if c, err := l.feed.Consumer(t.Context(), "loads"); err == nil && c.TS >= after {
			return
		}
	}
	t.Errorf("%s after the failover, the sink still waits for the old primary", limit)
}

package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// commitMarkerKey is the key of a marker that commits: the version 0, and the type 1.
const commitMarkerKey = "\x00\x00\x00\x01"

// checkTails refuses a topic in which the sink's last committed record is not the one that the progress names.
// Every start reads, since a leader epoch that has stayed the same does not show that nothing was lost.
func (w *writer) checkTails(ctx context.Context, stored progressRecord) error {
	// There is no bound on what siblings have written since, so only a wait for the next record is timed.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(openTimeout, cancel)
	defer stalled.Stop()

	advanced := func() { stalled.Reset(openTimeout) }
	if err := w.checkReceipts(ctx, stored, advanced); err != nil {
		return err
	}
	for _, t := range w.written() {
		// Progress from an earlier release has no lengths, or none for the side topics.
		if t.table == nil && stored.Version != 0 && stored.SideIDs == nil || stored.TopicIDs[t.name] == t.id && stored.Lengths[t.name] == nil {
			continue
		}
		if err := w.checkTail(ctx, kadm.NewClient(w.producer), t, stored, advanced); err != nil {
			return fmt.Errorf("compare the end of topic %s with the sink's progress: %w", t.name, err)
		}
		advanced()
	}
	return nil
}

// checkTail reads from the last record that the progress counts. If that is the sink's it must be committed, and no later change of the
// sink's keys may be. It reads the markers itself, since a sibling's open transaction would hold up a reader of what is committed.
func (w *writer) checkTail(ctx context.Context, admin *kadm.Client, t *topic, stored progressRecord, advanced func()) error {
	length := func(partition int32) int64 { return stored.lengthOf(t, partition) }
	type lane struct {
		partition int32
		producer  int64
	}
	// The open transactions that hold a record which the progress covers, or a change which it does not.
	covered, later := map[lane]bool{}, map[lane]bool{}
	var lost, ahead bool
	first := func(end kadm.ListedOffset) int64 { return length(end.Partition) - 1 }
	err := w.scanWithMarkers(ctx, admin, kgo.ReadUncommitted(), []string{t.name}, first, func(r *kgo.Record) bool {
		advanced()
		switch l := (lane{r.Partition, r.ProducerID}); {
		case r.Attrs.IsControl():
			committed := string(r.Key) == commitMarkerKey
			lost, ahead = covered[l] && !committed, later[l] && committed
			delete(covered, l)
			delete(later, l)
		case r.Offset < length(r.Partition):
			covered[l] = r.ProducerID == stored.producer && t.table != nil // A side topic may lack records, as when they expire.
		case !later[l]:
			later[l] = w.format.owns(r) && (len(r.Key) > 0 || stored.SideIDs != nil)
		}
		return !lost && !ahead
	})
	switch {
	case lost:
		return w.lostRecords(t)
	case err != nil || !ahead:
		return err
	}
	own := w.session.Partition.Index
	now, err := w.readProgress(ctx, admin, kgo.ReadCommitted(), own)
	if err != nil {
		return err
	}
	if now.Version != stored.Version || now.offset != stored.offset {
		return errors.New("another copy has committed meanwhile")
	}
	if t.table == nil {
		return sink.Fatal(fmt.Errorf("topic %s has lost records, so the sink would repeat those of topic %s, which describe changes that the tables' topics no longer have; "+
			"delete topic %[2]s, which the sink makes again, and start all readers afresh", w.progressTopic(own), t.name))
	}
	return sink.Fatal(fmt.Errorf("topic %s has lost records, so the sink would repeat changes; delete topic %s and any side topics of Debezium's, "+
		"and start each partition of the sink with --resend %s to load it again", w.progressTopic(own), t.name, t.table.Name))
}

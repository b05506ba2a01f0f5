package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A Feed is what a sink uses of a *client.Client, apart from reading.
type Feed interface {
	Now(ctx context.Context) (client.Timestamp, error)
	Ack(ctx context.Context, name string, ts client.Timestamp) error
	AckAsSink(ctx context.Context, name string, ts client.Timestamp, as client.SinkReport) error
	Consumer(ctx context.Context, name string) (client.Consumer, error)
	Audit(ctx context.Context, from, until client.Timestamp, keys client.Keys) (client.Sum, error)
	AcceptedLosses(ctx context.Context, from, until client.Timestamp, keys client.Keys) ([]client.Loss, error)
	Recovered(ctx context.Context) (client.Timestamp, error)
	RecoveriesUnknown(ctx context.Context) (*client.Timestamp, error)
	SinkOrders(ctx context.Context, r client.SinkOrdersRequest) (client.SinkOrders, error)
	SinkLedger(ctx context.Context, r client.SinkLedgerRequest) (client.SinkReceipts, error)
	AttendSink(ctx context.Context, as client.SinkReport, definition *client.SinkDefinition) (client.SinkAttendance, error)
	AskForWay(ctx context.Context, name string, started client.Timestamp, while time.Duration) error
	SinkReloads(ctx context.Context, as client.SinkReport, some []client.SinkReload) ([]client.SinkReload, error)
	ReportSink(ctx context.Context, r client.SinkReport) error
}

type reader interface {
	Next(ctx context.Context) (client.Batch, error)
	History() string
	Close()
}

// loadReportInterval is the time between two lines in the log about a snapshot.
const loadReportInterval = 5 * time.Second

// waitReportInterval is how long the feed may be held up before the log says so. A healthy snapshot has heartbeats
// too, so this exceeds loadReportInterval.
const waitReportInterval = 2 * loadReportInterval

// A source asks the cluster about the sink's keys and positions.
type source struct {
	Feed
	read   readFunc
	keys   client.Keys
	log    *slog.Logger
	tables *tables.Set
	// reloads are those that a Reconciler had under way as it last connected. Their earlier rules apply to the versions from before them.
	reloads atomic.Pointer[map[*tables.Table]*activeReload]
}

// batches yields a feed's batches until it ends or fails, and warns while it is held up.
func (s *source) batches(ctx context.Context, o client.Options) iter.Seq2[client.Batch, error] {
	return func(yield func(client.Batch, error) bool) {
		feed, err := s.read(ctx, o)
		if err != nil {
			yield(client.Batch{}, err)
			return
		}
		defer feed.Close()
		for reported := time.Now(); ; {
			b, err := feed.Next(ctx)
			if errors.Is(err, io.EOF) || !yield(b, err) || err != nil {
				return
			}
			reported = s.logProgress(b, reported)
		}
	}
}

// logProgress says now and then how far a snapshot is, or what holds the feed up. It takes
// and returns the time of the last such line or checkpoint.
func (s *source) logProgress(b client.Batch, reported time.Time) time.Time {
	switch {
	case b.Progress != nil && b.Progress.Resume != "": // A loadMeter logs it.
	case b.Progress != nil && time.Since(reported) >= loadReportInterval:
		s.log.Info("loading the snapshot", "ranges", fmt.Sprintf("%d of %d", b.Progress.RangesDone, b.Progress.Ranges))
	case b.Checkpoint != nil && !b.Checkpoint.Partial:
	case b.Heartbeat != nil && time.Since(reported) >= waitReportInterval:
		s.log.Warn("waiting for the feed", "held_by", b.Heartbeat.String())
	default:
		return reported
	}
	return time.Now()
}

// A position is a timestamp with its history, by which a cluster can tell whether it still holds all that came before.
type position struct {
	ts      client.Timestamp
	history string
}

// checkHistory fails for good if the cluster does not hold what the destination was given. A connection checks this
// first, or the sink could acknowledge, close periods or reach Until on another cluster's history.
func (s *source) checkHistory(ctx context.Context, p Progress) error {
	err := s.checkPosition(ctx, p.Checkpoint, p.History)
	if err == nil || isBelowHorizon(err, p.Checkpoint) { // The feed will say so, if anything is still to be read.
		return nil
	}
	return Fatal(err)
}

// checkPosition returns the cluster's refusal of a position, if any.
func (s *source) checkPosition(ctx context.Context, checkpoint client.Timestamp, history string) error {
	if history == "" {
		return nil
	}
	trial, err := s.read(ctx, client.Options{From: &checkpoint, History: history, Until: &checkpoint, Keys: s.keys})
	if err == nil {
		trial.Close()
	}
	return err
}

// afterEveryKey is longer than any key that a store takes.
var afterEveryKey = bytes.Repeat([]byte{0xff}, 4<<10+1)

// unacceptedLoss returns the cluster's refusal of p's changes, if that is for a declared loss.
func (s *source) unacceptedLoss(ctx context.Context, p Progress, until *client.Timestamp) error {
	trial, err := s.read(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: until, Keys: s.keys})
	if errors.As(err, new(*client.DataLostError)) {
		return err
	} else if err == nil {
		trial.Close()
	}
	return nil
}

// historyWithEvidence returns a history of ts that includes a sum of the latest changes of all the sink's keys. The
// history of a feed's start has no such sum, so a cluster that has lost the moments before it would still accept it. A
// snapshot's history has one, even if the snapshot has no rows. Known is a history of ts to check first, or "".
func (s *source) historyWithEvidence(ctx context.Context, ts client.Timestamp, known string) (string, error) {
	for b, err := range s.batches(ctx, client.Options{From: &ts, History: known, Until: &ts, Keys: s.keys, Snapshot: true, SnapshotAfter: afterEveryKey}) {
		if err != nil {
			return "", err
		}
		if b.Checkpoint != nil {
			return b.Checkpoint.History, nil
		}
	}
	return "", io.ErrUnexpectedEOF
}

// isBelowHorizon reports whether err says that the history at checkpoint has been collected. The same type of error
// also refuses a later position that the cluster cannot check.
func isBelowHorizon(err error, checkpoint client.Timestamp) bool {
	old, ok := errors.AsType[*client.ResumeTooOldError](err)
	return ok && checkpoint < old.Horizon
}

// freshPosition returns a position in the cluster's current timeline. A feed that is catching up still names an
// earlier one.
func (s *source) freshPosition(ctx context.Context) (position, error) {
	now, err := s.Now(ctx)
	if err != nil {
		return position{}, Fatal(err)
	}
	trial, err := s.read(ctx, client.Options{From: &now, Until: &now, Keys: s.keys})
	if err != nil {
		return position{}, Fatal(err)
	}
	trial.Close()
	return position{now, trial.History()}, nil
}

// lookUp reads what the destination may see of one key, as of o.From.
func (s *source) lookUp(ctx context.Context, key []byte, o client.Options) (value []byte, found bool, err error) {
	return s.lookUpUnder(ctx, s.tables.Lookup(key), key, o)
}

// rulesOf returns the table whose rules a dead letter has passed.
func (s *source) rulesOf(l DeadLetter) *tables.Table {
	t := s.tables.Lookup([]byte(l.Key))
	if all := s.reloads.Load(); all != nil && (*all)[t] != nil && l.TS <= (*all)[t].At {
		return (*all)[t].was
	}
	return t
}

func (s *source) lookUpUnder(ctx context.Context, t *tables.Table, key []byte, o client.Options) (value []byte, found bool, err error) {
	o.Until, o.Snapshot, o.Keys = o.From, true, client.Keys{Start: key, End: append(bytes.Clone(key), 0)}
	for b, err := range s.batches(ctx, o) {
		if err != nil {
			return nil, false, err
		}
		for row := range b.All() {
			if t != nil {
				value = t.View(key, row.Value)
				return value, value != nil, nil
			}
			return row.Value, true, nil // Its table has been dropped.
		}
	}
	return nil, false, nil
}

// changesOf returns a key's changes after from and up to until, without their values.
func (s *source) changesOf(ctx context.Context, key string, from, until client.Timestamp) (changes []client.Change, _ error) {
	for b, err := range s.batches(ctx, client.Options{From: &from, Until: &until, Keys: client.Keys{Start: []byte(key), End: []byte(key + "\x00")}}) {
		if err != nil {
			return nil, err
		}
		for c := range b.All() {
			changes = append(changes, client.Change{TS: c.TS, Delete: c.Delete})
		}
	}
	return changes, nil
}

func anyValue([]byte) (bool, error) { return true, nil }

// isReplaced reports whether, at a later time, a dead letter's key is deleted or has another value for which counts is
// true.
func (s *source) isReplaced(ctx context.Context, l DeadLetter, at client.Timestamp, counts func(value []byte) (bool, error)) (bool, error) {
	if at <= l.TS {
		return false, nil
	}
	value, found, err := s.lookUpUnder(ctx, s.rulesOf(l), []byte(l.Key), client.Options{From: &at}) // New rules are no correction.
	if _, collected := errors.AsType[*client.ResumeTooOldError](err); collected {
		return false, nil
	}
	if err != nil {
		return false, Fatal(fmt.Errorf("look up the refused key %q: %w", l.Key, err))
	}
	if l.is(value, !found) || !found {
		return !l.is(value, !found), nil
	}
	return counts(value)
}

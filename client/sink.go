package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A SinkState is what a sink is doing.
type SinkState string

// The first five are the states of a living process, and the rest say how it ended.
const (
	SinkStarting SinkState = pb.SinkStarting // It has not yet reached its destination.
	SinkLoading  SinkState = pb.SinkLoading  // It is copying the snapshot.
	SinkRunning  SinkState = pb.SinkRunning
	SinkRetrying SinkState = pb.SinkRetrying // The destination has failed, and may come back.
	SinkPaused   SinkState = pb.SinkPaused   // It has left its destination on an admin's order.
	SinkFailed   SinkState = pb.SinkFailed   // An error needs a person.
	SinkStopped  SinkState = pb.SinkStopped  // It was told to stop, or another process took over.
	SinkFinished SinkState = pb.SinkFinished // It has copied all that it was asked to.
)

// SinkReportInterval is the longest that a sink should wait between two reports.
// One that misses several is shown as silent.
const SinkReportInterval = pb.SinkReportInterval

// A SinkReport is what a program that copies the feed says of itself.
type SinkReport struct {
	// Name is the consumer as which it acknowledges.
	Name string
	// Kind and Host tell an operator what it is and where. Each has at most 64 bytes.
	Kind, Host string
	// Process tells this run from others, and Sequence rises with each of its reports.
	Process  string
	Sequence uint64
	State    SinkState
	// Intervals says how far Name, and at most one other consumer, fall behind
	// between two acknowledgements when all is well. Only lag beyond that is late.
	Intervals map[string]time.Duration
	// Error is the latest error, which happened at ErrorAt.
	Error   string
	ErrorAt time.Time
	// DeadLetterAt is when a change was last set aside, or zero.
	DeadLetterAt time.Time
	// DeadLetters is how many wait to be replayed. Nil leaves the last number that was reported.
	DeadLetters *uint64
	// ChangesPerSecond is how many rows and changes it has lately committed.
	ChangesPerSecond uint64
	// ReportInterval, if not zero, promises reports more often than [SinkReportInterval].
	ReportInterval time.Duration
	// StandsBy makes the report a question, which is refused with [SinkAlive] until the sink's last process has ended or is late with a report.
	// With a Place, from cluster version 4 on, it is refused instead while a process of any of the sink's partitions is alive at another.
	StandsBy bool
	// Destination, of at most 64 bytes, tells this sink's destination from any
	// other. With it and no Process, the report only asks whether Name is free.
	Destination string
	// Formerly is what Destination was before, if it has just changed. Name passes from that one to this.
	Formerly string
	// Siblings has, with Formerly, the Name, Destination and Formerly of the sink's other partitions, as this destination has them. See [SinkSiblingDiffers].
	Siblings []SinkReport
	// Started is when this run began, once it owns the destination. See [SinkSuperseded].
	Started Timestamp
	// Discarded is when the destination last recorded that it gave up a change, or zero.
	// The cluster keeps the latest, even from a question. See [SinkDiscardsLost].
	Discarded *Timestamp
	// GivenUp and Discards say how many changes it has given up, and which, for those from before the cluster kept [SinkOrders].
	// A question that has fewer, and no Discarded, is refused likewise.
	GivenUp  *uint64
	Discards *SinkDiscards
	// Owned is, in a question, when the destination's last owner started. A cluster that has been restored or recovered
	// since then refuses any Length, and a Discarded from before that.
	Owned *Timestamp
	// Length measures the destination's log of progress, if it has one, and only a loss makes it fall. Nil leaves the last that was reported. See [SinkRecordsLost].
	Length *uint64
	// Commit, with Length, is the last one of a destination that numbers its events.
	Commit *SinkCommit
	// SetBack moves the holds of some consumers of Intervals back, as no Ack does, for a destination
	// that was restored. It passes over one that would then be below the horizon, or have lapsed.
	SetBack map[string]Timestamp
	// Place is a hash of where the destination is, or zero. If the hold of Name was for another place, this destination may
	// be a copy. The cluster then keeps that hold as the consumer NAME.at-PLACE, until a sink acknowledges from there again.
	Place uint32
	// Endpoint is a hash of where else the process sends, or zero. From cluster version 5 on, StandsBy takes it for a part of the Place.
	Endpoint uint32
	// Activity says what it has long been waiting for, or else what it does in the background. The cluster keeps 96 characters of ASCII.
	Activity string
	// Load is set while a snapshot is being copied.
	Load *SinkLoad
	// LoadBegan is the timestamp of the rolling snapshot that the destination is amid, or zero. Nil leaves the last that was reported.
	LoadBegan *Timestamp
}

// A SinkCommit reserves the numbers of its events. Its report is refused with [SinkRecordsLost] unless the last ID that the
// cluster has taken is ID or After. An empty After begins a new sequence of numbers. A cluster before version 3 checks nothing.
type SinkCommit struct{ ID, After string }

// A SinkLoad says how far a sink's snapshot has come. See [Pace].
type SinkLoad struct {
	Rows, RowsPerSecond uint64
	// Left is an estimate, or 0 if there is none yet.
	Left time.Duration
}

// These are the Codes of the [*RefusedError] for a report with an earlier Started
// than its Destination has had, and for a question with an earlier Discarded or a lesser Length.
const (
	SinkSuperseded   = pb.SinkSuperseded
	SinkDiscardsLost = pb.SinkDiscardsLost
	SinkRecordsLost  = pb.SinkRecordsLost
)

// SinkAlive is the Code of the [*RefusedError] that tells a standby to go on waiting.
const SinkAlive = pb.SinkAlive

// SinkNameTaken is the Code of the [*RefusedError] for a report whose Name is
// another destination's, until [Client.DeleteConsumer] releases it.
const SinkNameTaken = pb.SinkNameTaken

// SinkSiblingDiffers is the Code of the [*RefusedError] for a report that would take its Name from Formerly, while that of one of its Siblings is another destination's.
const SinkSiblingDiffers = pb.SinkSiblingDiffers

// SinkNewDestination is the Destination with which a sink that has no progress yet asks for a name. Such a sink, like one that gives no
// Destination and is not loading, running or finished, is also refused a name that has been acknowledged before any sink reported under it.
const SinkNewDestination = pb.NewDestination

// AckAsSink is [Client.Ack] for a sink that has reported itself as the owner of its destination.
// It has no effect once a later owner has reported, however long it was on its way.
func (c *Client) AckAsSink(ctx context.Context, name string, ts Timestamp, as SinkReport) error {
	return c.ack(ctx, name, ts, as.run())
}

func (r SinkReport) run() *pb.SinkRun {
	return &pb.SinkRun{Name: r.Name, Destination: r.Destination, Started: uint64(r.Started), Place: r.Place}
}

// SinkDiscards stand for the versions that a destination had given up by some time. A question with an earlier time than the
// cluster knows, and no Discarded, is refused unless some of its Orders make up the difference between the two digests.
type SinkDiscards struct {
	By Timestamp
	// Digest is the exclusive or of the SHA-256 of each KEY@TS.
	Digest []byte
	// Orders has, in a question, such a hash of each version that the user has named. If there are over 192, none is sent.
	Orders [][]byte
}

func (d *SinkDiscards) encode() *pb.SinkDiscards {
	if d == nil {
		return nil
	}
	encoded := &pb.SinkDiscards{By: uint64(d.By), Digest: d.Digest}
	if len(d.Orders) <= pb.MaxSinkOrders {
		encoded.Orders = d.Orders
	}
	return encoded
}

// ReportSink shows a sink's state in the cluster's status, web page and
// metrics. DeleteConsumer removes it.
func (c *Client) ReportSink(ctx context.Context, r SinkReport) error {
	report := &pb.SinkReport{
		Name: r.Name, Kind: r.Kind, Host: r.Host, Process: r.Process, Sequence: r.Sequence, State: string(r.State),
		DeadLetters: r.DeadLetters, Destination: r.Destination, Formerly: r.Formerly, Started: uint64(r.Started), Discarded: (*uint64)(r.Discarded),
		Length: r.Length, GivenUp: r.GivenUp, Discards: r.Discards.encode(), Owned: (*uint64)(r.Owned),
		Activity: r.Activity, Place: r.Place, Endpoint: r.Endpoint, LoadBegan: (*uint64)(r.LoadBegan),
	}
	for _, name := range slices.Sorted(maps.Keys(r.Intervals)) {
		consumer := &pb.SinkConsumer{Name: name, IntervalMs: r.Intervals[name].Milliseconds()}
		if ts, ok := r.SetBack[name]; ok {
			consumer.SetBack = new(uint64(ts))
		}
		report.Consumers = append(report.Consumers, consumer)
	}
	for _, s := range r.Siblings {
		report.Siblings = append(report.Siblings, &pb.SinkSibling{Name: s.Name, Destination: s.Destination, Formerly: s.Formerly})
	}
	if commit := r.Commit; commit != nil {
		report.Commit = &pb.SinkCommit{Id: commit.ID, After: commit.After}
	}
	if l := r.Load; l != nil {
		report.Load = &pb.SinkLoad{Rows: l.Rows, RowsPerSecond: l.RowsPerSecond, LeftSeconds: uint64(l.Left.Seconds())}
	}
	report.StandsBy, report.ReportIntervalMs, report.ChangesPerSecond = r.StandsBy, uint32(r.ReportInterval.Milliseconds()), r.ChangesPerSecond
	if r.Error != "" {
		// An error may quote a key's bytes, and protobuf refuses a string that is not UTF-8.
		report.Error, report.ErrorAgeMs = string([]rune(r.Error)), time.Since(r.ErrorAt).Milliseconds()
	}
	if !r.DeadLetterAt.IsZero() {
		report.DeadLetterAgeMs = new(time.Since(r.DeadLetterAt).Milliseconds())
	}
	return counted(func(deletions uint64) error {
		req := proto.CloneOf(report)
		req.Deletions = &deletions
		_, err := call(ctx, c, pb.FeedClient.ReportSink, req)
		return err
	})
}

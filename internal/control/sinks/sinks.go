// Package sinks keeps the last report of each sink, and says from those reports
// which consumers are late. Records.go keeps the sinks' orders, which outlast both a report and the cluster.
//
// The reports are durable, because the one that matters most comes from a
// process that is about to exit and cannot repeat it. They are shown, and
// keep others from a sink's names. Nothing that a feed sends depends on them.
//
// The functions change a record in place and do no I/O. Each may be run again on
// its own result, and changes nothing if it returns an error.
package sinks

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxSinks and maxErrorBytes keep the record within one write of etcd.
	maxSinks         = 1024
	maxErrorBytes    = 512
	maxActivityRunes = 96
	// maxFamilySinks may share the part of their name before a dot. One
	// certificate can make any number of those, and must not take every place.
	maxFamilySinks = maxSinks / 4

	// silentAfter is how long a sink may miss its reports before it is taken for dead.
	silentAfter = 6 * pb.SinkReportInterval
	// reportGrace is how late a report may be before a standby hears that it is missing.
	reportGrace = 500 * time.Millisecond
	// placeGrace is the same for a question about places, where a wrong "no" does more harm.
	placeGrace = 3 * time.Second
)

// ErrNameTaken refuses a second destination under one name. The two would share
// a hold and a line in status, so that a living sink would hide a dead one, and let
// go of the history that a stopped one needs. Only Delete releases a name.
var ErrNameTaken = errors.New("the sink of another destination has this name")

// Record stores a report that has passed its Check.
func Record(r *pb.SinksRecord, report *pb.SinkReport, now timestamp.TS) error {
	i, found := search(r, report.Name)
	var old *pb.SinkEntry
	switch {
	case found:
		old = r.Sinks[i]
	case len(r.Sinks) >= maxSinks || familySize(r, report.Name) >= maxFamilySinks:
		return fmt.Errorf("control shows at most %d sinks, and %d partitions of one; forget one with `rangefeed consumer delete`", maxSinks, maxFamilySinks)
	}
	last := old.GetReport()
	if report.StandsBy {
		return checkVacant(r, report, now)
	}
	if report.Destination != "" && slices.ContainsFunc(r.Sinks, func(e *pb.SinkEntry) bool { return collide(e.Report, report) }) {
		return ErrNameTaken
	}
	onlyAsks := report.Process == "" && report.Destination != ""
	var started uint64 // Of this destination's latest owner.
	if report.Destination == "" || report.Destination == last.GetDestination() {
		started = last.GetStarted()
	}
	switch {
	case report.Started != 0 && report.Started < started:
		return pb.ErrSuperseded
	case !onlyAsks && report.Destination != last.GetDestination() && !hasSiblings(r, report):
		return pb.ErrSiblingDiffers
	case onlyAsks:
		if err := checkDiscards(r, report, last); err != nil {
			return err
		}
	}
	switch {
	case onlyAsks && report.Length != nil && *report.Length < max(last.GetLength(), inheritedLength(r, report)):
		return pb.ErrRecordsLost
	case onlyAsks && found && report.GetDiscarded() > last.GetDiscarded(): // Its partition may have ended before it could report that.
		last.Discards = laterDiscards(report, last)
		last.Discarded, last.GivenUp = new(max(last.GetDiscarded(), min(report.GetDiscarded(), uint64(now)))), cmp.Or(report.GivenUp, last.GivenUp)
		return nil
	case onlyAsks, found && stale(report, last) && report.Started <= started && report.GetDiscarded() <= last.GetDiscarded():
		return nil
	case report.Commit != nil && !follows(report, last):
		return pb.ErrRecordsLost
	}
	// A sink that a supervisor restarts knows nothing of the error that ended
	// it, so the last error stays until there is another, or ForgetOldError drops it.
	entry := &pb.SinkEntry{Report: proto.CloneOf(report), Heard: uint64(now), ErrorAt: old.GetErrorAt(), DeadLetterAt: old.GetDeadLetterAt()}
	entry.WayFor, entry.WayUntil = old.GetWayFor(), old.GetWayUntil()
	entry.Report.Kind, entry.Report.Host, entry.Report.Error = printable(report.Kind), printable(report.Host), last.GetError()
	entry.Report.Activity = fmt.Sprintf("%.*s", maxActivityRunes, strings.Map(asciiOnly, report.Activity))
	entry.Report.Destination = cmp.Or(report.Destination, last.GetDestination())
	entry.Report.Formerly, entry.Report.Started = "", max(started, min(report.Started, uint64(now)))
	entry.Report.Siblings, entry.Report.Discards = nil, laterDiscards(report, last)
	entry.Report.Discarded = new(max(last.GetDiscarded(), min(report.GetDiscarded(), uint64(now))))
	if found && (report.GivenUp == nil || report.GetDiscarded() < last.GetDiscarded()) {
		entry.Report.GivenUp = last.GivenUp
	}
	if report.Length != nil {
		forgetInherited(r, report.Name)
	} else if found {
		entry.Report.Length, entry.Report.Commit = last.Length, last.Commit
	}
	if commit := entry.Report.Commit; commit != nil {
		entry.Report.Commit = &pb.SinkCommit{Id: commit.Id}
	}
	if report.LoadBegan == nil && found {
		entry.Report.LoadBegan = last.LoadBegan
	}
	if report.DeadLetters == nil {
		entry.Report.DeadLetters = new(last.GetDeadLetters())
	}
	// Fields that this version does not know have passed no check, and could be of any size.
	entry.Report.ProtoReflect().SetUnknown(nil)
	for _, c := range entry.Report.Consumers {
		c.ProtoReflect().SetUnknown(nil)
	}
	if report.Error != "" {
		entry.Report.Error, entry.ErrorAt = shorten(printable(report.Error)), before(now, report.ErrorAgeMs)
	}
	if report.DeadLetterAgeMs != nil {
		entry.DeadLetterAt = before(now, *report.DeadLetterAgeMs)
	}
	if found {
		r.Sinks[i] = entry
	} else {
		r.Sinks = slices.Insert(r.Sinks, i, entry)
	}
	return nil
}

// checkVacant answers a question that stands by.
func checkVacant(r *pb.SinksRecord, question *pb.SinkReport, now timestamp.TS) error {
	for _, e := range r.Sinks {
		meant, grace := e.Report.Name == question.Name, reportGrace
		if question.Place != 0 {
			grace = placeGrace
			meant = familyOf(e.Report.Name) == familyOf(question.Name) && e.Report.Place != 0 &&
				(e.Report.Place != question.Place || e.Report.Endpoint != 0 && question.Endpoint != 0 && e.Report.Endpoint != question.Endpoint)
		}
		interval := cmp.Or(time.Duration(e.Report.ReportIntervalMs)*time.Millisecond, pb.SinkReportInterval)
		if meant && e.Report.Alive() && now.Sub(timestamp.TS(e.Heard)) < interval+grace {
			return pb.ErrSinkAlive
		}
	}
	return nil
}

// follows reports whether a report's commit may take the place of the last. A stored length without an id is from
// before cluster version 3, and can only be compared.
func follows(report, last *pb.SinkReport) bool {
	switch id := last.GetCommit().GetId(); {
	case report.GetLength()|1 < last.GetLength(): // A length is one more once its commit has succeeded.
		return false
	case report.Commit.After == "":
		return true
	case id == "":
		return last.GetLength() > 0
	default:
		return id == report.Commit.Id || id == report.Commit.After
	}
}

// collide reports whether a stored report and a new one are of different destinations under one name. A sink and
// another's partitions collide too, since they would share the consumer that closes periods.
func collide(a, b *pb.SinkReport) bool {
	if a.Destination == "" || a.Destination == b.Destination || a.Destination == b.Formerly && a.Name == b.Name {
		return false
	}
	return a.Name == b.Name || strings.HasPrefix(a.Name, b.Name+".") || strings.HasPrefix(b.Name, a.Name+".")
}

// hasSiblings reports whether the names of a report's siblings are its destination's, or nobody's. That is judged in the
// write that passes a name, so of two copies of a destination only the first to win a partition's name can win the others.
func hasSiblings(r *pb.SinksRecord, report *pb.SinkReport) bool {
	return !slices.ContainsFunc(report.Siblings, func(s *pb.SinkSibling) bool {
		i, found := search(r, s.GetName())
		return found && collide(r.Sinks[i].Report, &pb.SinkReport{Name: s.Name, Destination: s.Destination, Formerly: s.Formerly})
	})
}

// stale reports whether a report would hide a more important one. A call that
// was sent twice can bring "running" after "failed". And a process that stops
// because another has taken over must not be shown in place of its successor.
func stale(report, stored *pb.SinkReport) bool {
	if report.Process == stored.Process {
		return report.Sequence <= stored.Sequence
	}
	return report.State == pb.SinkStopped
}

func before(now timestamp.TS, millis int64) uint64 {
	return uint64(now.Add(-time.Duration(millis) * time.Millisecond))
}

// printable keeps a stranger's text on one line, and from steering a terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}

func asciiOnly(r rune) rune {
	if r < ' ' || r > '~' {
		return ' '
	}
	return r
}

// shorten cuts out the middle, because an error begins with the key and ends with the remedy.
func shorten(text string) string {
	if len(text) <= maxErrorBytes {
		return text
	}
	const gap = " ... "
	half := (maxErrorBytes - len(gap)) / 2
	return strings.ToValidUTF8(text[:half]+gap+text[len(text)-half:], "")
}

// Has reports whether a sink has reported under that name.
func Has(r *pb.SinksRecord, name string) bool {
	_, found := search(r, name)
	return found
}

// Judge reports whether a process may move its sink's holds, which it may not once the name has passed
// to a later owner or to another destination. It also returns the sink's consumers.
func Judge(r *pb.SinksRecord, run *pb.SinkRun) (consumers []string, may bool) {
	i, found := search(r, run.Name)
	if !found {
		return nil, true
	}
	last := r.Sinks[i].Report
	return Names(last), last.Destination == "" || last.Destination == run.Destination && last.Started <= run.Started
}

// Names returns the consumers as which a report's sink acknowledges.
func Names(report *pb.SinkReport) []string {
	names := []string{report.Name}
	for _, c := range report.Consumers {
		names = append(names, c.Name)
	}
	return names
}

// Uses reports whether some sink acknowledges under that name.
func Uses(r *pb.SinksRecord, name string) bool {
	return slices.ContainsFunc(r.Sinks, func(e *pb.SinkEntry) bool { return slices.Contains(Names(e.Report), name) })
}

// OnlyOf returns the consumers of a sink's family under which it acknowledges, and no other sink does.
func OnlyOf(r *pb.SinksRecord, name string) []string {
	i, found := search(r, name)
	if !found {
		return nil
	}
	family, _, _ := strings.Cut(name, ".")
	others := &pb.SinksRecord{Sinks: slices.Concat(r.Sinks[:i], r.Sinks[i+1:])}
	return slices.DeleteFunc(Names(r.Sinks[i].Report), func(c string) bool { return !strings.HasPrefix(c, family+".") || Uses(others, c) })
}

// Delete completes the deletion that found the name's count at deletions. It
// forgets all of the sink but its discards, unless that has reported since.
func Delete(r *pb.SinksRecord, name string, deletions uint64) {
	forgetInherited(r, name)
	if i, found := search(r, name); found && r.Sinks[i].Report.GetDeletions() <= deletions {
		keepDiscards(r, r.Sinks[i].Report)
		r.Sinks = slices.Delete(r.Sinks, i, i+1)
	}
}

// Describe returns the sinks and the consumers as status shows them.
func Describe(r *pb.SinksRecord, holds []*pb.Hold, now timestamp.TS) ([]adminapi.Sink, []adminapi.Consumer) {
	type owner struct {
		sink     string
		interval time.Duration
		// A checkpoint stands still for as long as a snapshot takes, and between two batch runs.
		standsStill bool
	}
	lines, owners := make([]adminapi.Sink, len(r.Sinks)), map[string]owner{}
	for i, e := range r.Sinks {
		lines[i] = adminapi.Sink{
			Name: e.Report.Name, Kind: e.Report.Kind, Host: e.Report.Host, State: e.Report.State, Heard: timestamp.TS(e.Heard),
			Error: e.Report.Error, ErrorAt: timestamp.TS(e.ErrorAt), DeadLetterAt: timestamp.TS(e.DeadLetterAt), DeadLetters: e.Report.GetDeadLetters(),
		}
		if e.Report.Alive() && now.Sub(lines[i].Heard) > silentAfter {
			lines[i].State = adminapi.SinkSilent
		} else if e.Report.Alive() {
			lines[i].ChangesPerSecond, lines[i].Activity = e.Report.ChangesPerSecond, e.Report.Activity
		}
		if l := e.Report.Load; l != nil && lines[i].State == pb.SinkLoading {
			lines[i].Load = &adminapi.SinkLoad{Rows: l.Rows, RowsPerSecond: l.RowsPerSecond, LeftSeconds: l.LeftSeconds}
		}
		for _, c := range e.Report.Consumers {
			// A sink's partitions share the consumer that closes periods, which waits for the slowest.
			shared := owners[c.Name]
			owners[c.Name] = owner{
				sink:        cmp.Or(shared.sink, e.Report.Name),
				interval:    max(shared.interval, time.Duration(c.IntervalMs)*time.Millisecond),
				standsStill: shared.standsStill || lines[i].State == pb.SinkLoading || lines[i].State == pb.SinkFinished,
			}
		}
	}
	consumers := make([]adminapi.Consumer, len(holds))
	for i, h := range holds {
		o := owners[h.Name]
		c := adminapi.Consumer{
			Name: h.Name, Checkpoint: timestamp.TS(h.Ts), Expires: timestamp.TS(h.Expires), Sink: o.sink, IntervalSeconds: o.interval.Seconds(),
		}
		if lag := now.Sub(c.Checkpoint); lag > o.interval && !o.standsStill {
			c.OverdueSeconds = (lag - o.interval).Seconds()
		}
		if j, found := search(r, h.Name); found {
			lines[j].Checkpoint, lines[j].IntervalSeconds, lines[j].OverdueSeconds = c.Checkpoint, c.IntervalSeconds, c.OverdueSeconds
		}
		consumers[i] = c
	}
	return lines, consumers
}

func search(r *pb.SinksRecord, name string) (int, bool) {
	return slices.BinarySearchFunc(r.Sinks, name, func(e *pb.SinkEntry, name string) int { return cmp.Compare(e.Report.Name, name) })
}

func familySize(r *pb.SinksRecord, name string) int {
	family, _, _ := strings.Cut(name, ".")
	first, _ := search(r, family+".")
	end, _ := search(r, family+"/") // The character after the dot.
	return end - first
}

// ForgetOldError drops the error of a sink that runs, if it is from before a time. It may quote a value that has since been erased.
func ForgetOldError(r *pb.SinksRecord, name string, before timestamp.TS) {
	if i, found := search(r, name); found && r.Sinks[i].Report.State == pb.SinkRunning && r.Sinks[i].ErrorAt < uint64(before) {
		r.Sinks[i].Report.Error, r.Sinks[i].ErrorAt = "", 0
	}
}

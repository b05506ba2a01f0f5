package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// With several calls to a store at once, some read while others compress or upload.
const exportLanes = 4

// Options say how to take a backup.
type Options struct {
	// BytesPerSecond bounds what each store reads.
	BytesPerSecond uint64
	// Fresh begins a new backup even if an unfinished one could be resumed.
	Fresh bool
}

// Take writes a complete backup, and returns its manifest. If the location's last backup is unfinished,
// it goes on with that one, at its timestamp, provided that the cluster still holds that.
func (c *Cluster) Take(ctx context.Context, to *archive.Archive, o Options) (m *pb.ArchiveManifest, err error) {
	b := &backup{Cluster: c, to: to, options: o, meter: &Meter{Log: c.log}}
	if c.latest.Load().Restore.Unfinished() {
		return nil, pb.ErrRestoring
	}
	if err := to.Claim(ctx, c.id()); err != nil {
		return nil, err
	}
	defer func() {
		// After an interruption the history stays held, so that the backup can be resumed.
		if b.origin != nil && (err == nil || isRefusal(err) || archive.IsFinal(err)) {
			err = cmp.Or(err, c.release(ctx, b.ts()))
		}
	}()
	if err := b.begin(ctx); err != nil {
		return nil, err
	}
	stopSigns := b.showAlive(ctx)
	defer stopSigns()
	if err := b.export(ctx); err != nil {
		return nil, err
	}
	c.log.Info("all rows are written; completing the backup")
	ids, err := c.exportIDs(ctx, &pb.ExportRequest{Location: to.Location(), Ts: b.origin.Ts, BytesPerSecond: o.BytesPerSecond})
	if err != nil {
		return nil, err
	}
	carried, err := askControl(ctx, c, pb.BackupsClient.Survey, &pb.SurveyRequest{Carried: true})
	if err != nil {
		return nil, err
	}
	b.origin.Imports = carried.Origin.Imports
	if err := c.await(ctx, func(now *pb.ArchiveOrigin) error {
		return checkDurable(b.origin, now.Timelines, c.latest.Load().Lineage)
	}); err != nil {
		return nil, err
	}
	stopSigns()
	err = c.useLocation(ctx, func() (err error) {
		m, err = to.Complete(ctx, b.origin, b.done, ids)
		return err
	})
	return m, err
}

func (c *Cluster) protect(ctx context.Context, ts timestamp.TS) error {
	_, err := askControl(ctx, c, pb.BackupsClient.Protect, &pb.ProtectRequest{Cluster: c.id(), Ts: uint64(ts)})
	return err
}

func (c *Cluster) release(ctx context.Context, ts timestamp.TS) error {
	_, err := askControl(ctx, c, pb.BackupsClient.Protect, &pb.ProtectRequest{Cluster: c.id(), Ts: uint64(ts), Release: true})
	return err
}

// checkDurable returns nil if every read at the origin's timestamp, in whichever timeline, has seen the same commits.
// That is so once the timestamp is settled in its own timeline. If that ended first, it never will be.
func checkDurable(origin *pb.ArchiveOrigin, now timeline.Chain, lineage *pb.Lineage) error {
	ts, own := timestamp.TS(origin.Ts), timeline.Chain(origin.Timelines).Current()
	switch l := (timeline.Lineage{Lineage: lineage}); {
	case l.LostRanges(ts) && l.LostRanges(l.Final()):
		return refusal{errors.New("some ranges have been recovered since this cluster was demoted, so it may lack rows that it had at the end of its history: " +
			"back up the promoted cluster or, if none was promoted, run `rangefeed demote --undo` first")}
	case l.LostRanges(ts):
		return refusal{fmt.Errorf("some ranges have been recovered since the backup's timestamp, %s, and may lack rows that they then had: run the backup again", ts)}
	case now.Trusted(own) < ts:
		return refusal{fmt.Errorf("the cluster has restarted, and may have lost commits at or below the backup's timestamp, %s: run the backup again", ts)}
	case now.Settled() < ts || now.MayHaveLost(ts):
		return errors.New("some range has yet to show that it holds all commits up to the backup's timestamp: see `rangefeed status`")
	}
	return nil
}

type backup struct {
	*Cluster
	to      *archive.Archive
	options Options
	meter   *Meter
	origin  *pb.ArchiveOrigin

	mu    sync.Mutex
	done  []*pb.ArchiveRows
	noted int // How many of done are on record.
	// expected has the ranges as they were at the start. Their Bytes are what is still expected of them.
	expected []client.RangeStatus
}

func (b *backup) ts() timestamp.TS { return timestamp.TS(b.origin.GetTs()) }

// begin resumes a backup or starts one, and lets go of the history that was held for earlier attempts.
func (b *backup) begin(ctx context.Context) error {
	earlier, err := b.to.Backups(ctx)
	if err != nil {
		return err
	}
	if n := len(earlier); n > 0 && earlier[n-1].Unfinished() && !b.options.Fresh {
		if err := b.resume(ctx, earlier[n-1].TS); isRefusal(err) || errors.As(err, new(*archive.FileError)) {
			b.log.Warn("beginning a new backup, since the unfinished one cannot be resumed", "because", err)
		} else if err != nil {
			return err
		}
	}
	now, err := b.survey(ctx)
	if err != nil {
		return err
	}
	for _, e := range earlier {
		held := slices.ContainsFunc(now.Origin.Consumers, func(h *pb.Hold) bool { return h.Name == pb.BackupHoldName(uint64(e.TS)) })
		if held && e.TS != b.ts() {
			if err := b.release(ctx, e.TS); err != nil {
				return err
			}
		}
	}
	if b.origin != nil {
		return nil
	}
	// A demoted cluster's consumers, its log and its standbys all stop at the end of its history, so its backup must too.
	b.origin = proto.CloneOf(now.Origin)
	b.origin.Ts = min(b.origin.Ts, uint64(timeline.Lineage{Lineage: now.Lineage}.Final()))
	if err := b.to.Begin(ctx, b.origin); err != nil {
		return err
	}
	b.log.Info("beginning a backup", "at", archive.Moment(b.ts()))
	return b.protect(ctx, b.ts())
}

// showAlive keeps the backup from being pruned, should a later one overtake it. A failure of the location shows in the backup's other writes.
func (b *backup) showAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var signs sync.WaitGroup
	signs.Go(func() {
		for more := true; more; more = sleep.For(ctx, archive.SignInterval) {
			_ = b.to.NoteRunning(ctx, b.origin, time.Now())
		}
	})
	return func() {
		cancel()
		signs.Wait()
	}
}

// resume sets the origin, unless nothing would be gained.
func (b *backup) resume(ctx context.Context, ts timestamp.TS) error {
	origin, err := b.to.Origin(ctx, ts)
	if err != nil {
		return err
	}
	done, err := b.to.Progress(ctx, ts)
	if err != nil || len(done) == 0 || origin.Cluster != b.id() || origin.Ts != uint64(ts) {
		return err
	}
	if err := checkDurable(origin, b.latest.Load().Origin.Timelines, b.latest.Load().Lineage); isRefusal(err) {
		return err
	}
	if err := b.protect(ctx, ts); err != nil {
		return err
	}
	b.log.Info("resuming an unfinished backup, which will lack later commits; --fresh would begin a new one", "at", archive.Moment(ts), "spans_done", len(done))
	b.origin, b.done, b.noted = origin, done, len(done)
	return nil
}

// gapsBetween returns the keys that ascending spans leave out.
func gapsBetween(done []*pb.ArchiveRows) (gaps []piece) {
	var next []byte
	for _, d := range done {
		if !bytes.Equal(next, d.Start) {
			gaps = append(gaps, piece{span: span.Span{Start: next, End: d.Start}})
		}
		if next = d.End; len(next) == 0 {
			return gaps
		}
	}
	return append(gaps, piece{span: span.Span{Start: next}})
}

func (b *backup) export(ctx context.Context) (err error) {
	if b.expected, err = b.ranges(ctx, span.Span{}); err != nil {
		return err
	}
	for _, rows := range b.done {
		b.deduct(rows)
	}
	var total uint64
	for _, r := range b.expected {
		total += r.Bytes
	}
	b.meter.Begin("backing up", total)
	return b.spreadAndNote(ctx, job{exportLanes, b.exportSome}, gapsBetween(b.done), b.note)
}

func (b *backup) exportSome(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
	rows, err := store.Export(ctx, &pb.ExportRequest{
		Target: target, Start: p.span.Start, End: p.span.End, Location: b.to.Location(), Ts: b.origin.Ts, BytesPerSecond: b.options.BytesPerSecond,
	})
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.done = append(b.done, rows)
	b.meter.Revise(rows.Sum.GetRawBytes(), b.deduct(rows))
	return rows.End, nil
}

// deduct returns how much of the estimate some rows account for. A range's size includes its
// old versions, so all that is left of it goes with its last rows.
func (b *backup) deduct(rows *pb.ArchiveRows) (bytes uint64) {
	i := sort.Search(len(b.expected), func(i int) bool { return span.Span{End: b.expected[i].End}.EndsAfter(rows.Start) })
	for ; i < len(b.expected) && rows.Span().EndsAfter(b.expected[i].Start); i++ {
		r := &b.expected[i]
		share := r.Bytes
		if span.CompareEnds(r.End, rows.End) > 0 {
			share = min(share, rows.Sum.GetRawBytes())
		}
		r.Bytes, bytes = r.Bytes-share, bytes+share
	}
	return bytes
}

func (b *backup) note(ctx context.Context) error {
	b.mu.Lock()
	news := b.done[b.noted:]
	b.noted = len(b.done)
	b.mu.Unlock()
	return b.useLocation(ctx, func() error { return b.to.NoteProgress(ctx, b.ts(), news) })
}

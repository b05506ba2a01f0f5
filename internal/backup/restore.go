package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A restored range has about half of what would split it by default. A smaller
	// backup is cut into rangesPerStore for each store, so that all of them work.
	maxRangeBytes, minRangeBytes, rangesPerStore = 320 << 20, 1 << 20, 4
	// maxClockWait is how far the backup may be ahead of the new cluster's clock.
	maxClockWait = time.Minute
	// maxParentLead is more than timestamps can gain unless an operator confirms a wrong time. A restore must be able to undo that.
	maxParentLead = 2 * time.Hour
)

// RestoreOptions say what to restore. The zero value is the latest state that the location has.
type RestoreOptions struct {
	// At is the timestamp to restore to, and Backup that of the backup to start from.
	At, Backup *timestamp.TS

	standby *pb.StandbyRecord
}

// Restored describes a finished restore.
type Restored struct {
	client.Restore
	Backup, At timestamp.TS
	// Rows and Changes are what the stores have counted.
	Rows, Changes *pb.ArchiveSum
}

// Restore fills an empty cluster, or goes on with the restore that it has begun. The cluster
// serves no client from when this begins to write until the stores have counted all of it again.
func (c *Cluster) Restore(ctx context.Context, from *archive.Archive, o RestoreOptions) (*Restored, error) {
	r := &restore{Cluster: c, from: from, meter: &Meter{Log: c.log}, changes: &pb.ArchiveSum{}}
	resumed := c.latest.Load().Restore.Unfinished()
	if err := r.begin(ctx, o); err != nil {
		return nil, err
	}
	if err := r.fill(ctx, resumed); err != nil {
		return nil, r.explain(ctx, err)
	}
	serving, err := c.awaitServing(ctx)
	return &Restored{serving, r.base(), r.plan.At, r.plan.Manifest.Sum, r.changes}, err
}

// fill does whatever is left of a restore that has begun.
func (r *restore) fill(ctx context.Context, resumed bool) error {
	if r.filled() {
		if _, err := r.sumLog(ctx); err != nil {
			return err
		}
		_, err := askControl(ctx, r.Cluster, pb.BackupsClient.FinishRestore, &pb.FinishRestoreRequest{Cluster: r.id()})
		return err
	}
	err := r.loadBase(ctx, resumed)
	if err == nil {
		err = r.replay(ctx)
	}
	for err == nil && r.record.Unfinished() {
		err = r.proveAndFinish(ctx)
	}
	return err
}

// filled reports whether control has given the cluster its parent. The stores then take no more loads, and only control's own steps may be left.
func (r *restore) filled() bool {
	return timeline.Lineage{Lineage: r.latest.Load().Lineage}.DescendsFrom(r.parent)
}

func (c *Cluster) awaitServing(ctx context.Context) (serving client.Restore, err error) {
	err = c.retry(ctx, func() error {
		status, err := c.admin.Status(ctx)
		if err != nil {
			return err
		} else if status.Restoring || status.Standby != nil {
			return errors.New("a control node has yet to hear that the cluster serves")
		}
		serving = client.Restore{ClusterID: c.id(), Lineage: status.Lineage}
		return nil
	})
	if err != nil {
		return serving, err
	}
	lost, err := c.LostIDs(ctx)
	if lost != nil {
		c.log.Warn("the cluster lacks some transactions' ids, and refuses requests that may repeat those: see `rangefeed recover ids`", "up_to", archive.Moment(timestamp.TS(lost.Until)))
	}
	return serving, err
}

// loadBase loads the backup's rows.
func (r *restore) loadBase(ctx context.Context, resumed bool) error {
	var lacking []piece
	var err error
	if resumed {
		lacking, _, err = r.count(ctx, "looking for the rows that are loaded already", period{rowsUntil: r.base(), until: r.base()})
	} else {
		lacking = r.pieces()
	}
	lacking = slices.DeleteFunc(lacking, func(p piece) bool { return r.plan.Spans[p.item].File == nil })
	if err == nil && uint64(len(lacking)) == r.plan.Manifest.Files { // Otherwise an earlier run has made the ranges, and they hold data.
		err = r.scatter(ctx)
	}
	if err == nil {
		err = r.loadRows(ctx, lacking)
	}
	return err
}

type restore struct {
	*Cluster
	from   *archive.Archive
	meter  *Meter
	plan   *archive.Plan
	record *pb.RestoreRecord
	// These are the record's parent and its backup, which never change.
	parent, backup uint64
	changes        *pb.ArchiveSum // What the log has between the backup and plan.At.
}

func (r *restore) base() timestamp.TS { return timestamp.TS(r.backup) }

// explain says in which state a failure has left the cluster. If a second command has opened it, the failure is only a result of that.
func (r *restore) explain(ctx context.Context, failure error) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if now, err := r.survey(ctx); err == nil && now.Restore.GetFinished() != 0 {
		return errors.New("another command has finished this restore, and the cluster serves: `rangefeed status` shows the loss that it has declared")
	}
	if bad, ok := errors.AsType[unreadableFile](failure); ok {
		return fmt.Errorf("cannot restore beyond %s, because %w. The cluster serves nobody. Put a sound copy back and run this again or, to accept the loss of what follows, "+
			"start again from empty directories, and give --at %s. `rangefeed backup check` shows whether an earlier file is damaged too", archive.Moment(bad.neededAfter), failure, bad.neededAfter)
	}
	return fmt.Errorf("%w. The cluster serves nobody until the restore has been run again, and has finished", failure)
}

func (r *restore) begin(ctx context.Context, o RestoreOptions) (err error) {
	now := r.latest.Load()
	backup, at := timestamp.TS(0), timestamp.Max
	if begun := now.Restore; begun.Unfinished() { // The location may have gained a backup or more log since.
		backup, at = timestamp.TS(begun.Parent.Ts), timestamp.TS(begun.At)
		r.log.Info("resuming the restore that this cluster has begun")
	}
	if r.plan, err = r.from.Plan(ctx, *cmp.Or(o.Backup, &backup), *cmp.Or(o.At, &at)); err != nil && now.Restore.Unfinished() {
		return fmt.Errorf("%w. This cluster can only finish the restore that it has begun: to restore anything else, start again from empty directories", err)
	} else if err != nil {
		return err
	}
	if o == (RestoreOptions{}) && !now.Restore.Unfinished() {
		if err := r.planForBilling(ctx); err != nil {
			return err
		}
	}
	if err := r.passParent(ctx, r.plan.At, r.plan.Latest); err != nil {
		return err
	}
	if _, err := r.ranges(ctx, span.Span{}); err != nil {
		return err
	}
	var files []byte
	for _, f := range r.plan.Log {
		for _, n := range [...]uint64{f.File.GetChecksum(), max(uint64(f.From), f.First-1), min(uint64(f.Until), f.Last)} {
			files = binary.BigEndian.AppendUint64(files, n)
		}
	}
	r.record, err = askControl(ctx, r.Cluster, pb.BackupsClient.BeginRestore,
		&pb.RestoreRecord{Cluster: r.id(), Parent: r.plan.Parent, At: uint64(r.plan.At), Plan: xxhash.Sum64(files), Standby: o.standby})
	if err == nil {
		r.parent, r.backup = r.record.Parent.Cluster, r.record.Parent.Ts
		r.log.Info("restoring", "backup", archive.Moment(r.base()), "to", archive.Moment(r.plan.At))
	}
	return err
}

// passParent returns once the cluster's timestamps are above at, up to which it gets its parent's history, and above the
// latest that the parent is known to have reached. A loss ends by the cluster's own clock, and must cover the commits that are given up.
func (c *Cluster) passParent(ctx context.Context, at, latest timestamp.TS) error {
	own, err := c.survey(ctx)
	if err != nil {
		return err
	}
	now := timestamp.TS(own.Origin.Ts)
	if latest.Sub(now) > maxParentLead {
		c.log.Warn("the original's clocks were set far ahead, and the declared loss will not reach the timestamps that they gave", "until", archive.Moment(latest))
	} else {
		at = max(at, latest)
	}
	if ahead := at.Sub(now); ahead > maxClockWait {
		return fmt.Errorf("%s lies %s ahead of this cluster's timestamps: set its control nodes' clocks right, or wait", archive.Moment(at), ahead.Round(time.Second))
	}
	return c.awaitTimestamp(ctx, at)
}

// awaitTimestamp returns once the cluster's own timestamps are above ts.
func (c *Cluster) awaitTimestamp(ctx context.Context, ts timestamp.TS) error {
	return c.await(ctx, func(now *pb.ArchiveOrigin) error {
		if now.Ts <= uint64(ts) {
			return fmt.Errorf("this cluster's timestamps have yet to pass %s: its control nodes' clocks may be behind", archive.Moment(ts))
		}
		return nil
	})
}

// pieces returns one for each of the backup's spans.
func (r *restore) pieces() []piece {
	pieces := make([]piece, len(r.plan.Spans))
	for i, s := range r.plan.Spans {
		pieces[i] = piece{s.Span(), i}
	}
	return pieces
}

// scatter makes the ranges while they are empty, and so cheap to move. No file straddles two of them.
func (r *restore) scatter(ctx context.Context) error {
	stores := uint64(max(len(r.latest.Load().Stores), 1))
	target := min(max(r.plan.Manifest.Sum.GetRawBytes()/(stores*rangesPerStore), minRangeBytes), maxRangeBytes)
	var keys [][]byte
	var size uint64
	for _, s := range r.plan.Spans {
		if size >= target && s.File != nil {
			keys, size = append(keys, s.Start), 0
		}
		size += s.Sum.GetRawBytes()
	}
	if len(keys) == 0 {
		return nil
	}
	r.log.Info("making ranges", "count", len(keys)+1)
	return r.retry(ctx, func() error { return r.admin.SplitAndScatter(ctx, keys...) })
}

const mismatchAdvice = "if a second run ends like this, something else has written to the cluster, so start again from empty directories"

// awaitDurable returns once an origin's timestamp is settled, or a refusal if its timeline has ended first.
func (c *Cluster) awaitDurable(ctx context.Context, origin *pb.ArchiveOrigin) error {
	return c.await(ctx, func(now *pb.ArchiveOrigin) error { return checkDurable(origin, now.Timelines, c.latest.Load().Lineage) })
}

// proveAndFinish has the stores count every version that they hold, and gives them the ids. It leaves the restore
// unfinished if a timeline has begun meanwhile, since they may then have lost what they had counted.
func (r *restore) proveAndFinish(ctx context.Context) error {
	now, err := r.survey(ctx)
	if err != nil {
		return err
	}
	held, err := r.checkRows(ctx, timestamp.TS(now.Origin.Ts))
	if err != nil {
		return err
	}
	if !held.Matches(r.changes) {
		return cmp.Or(r.noteReplayed(ctx, 0), fmt.Errorf("after the backup the stores hold %s, and the log has %s: %s",
			held.Describe("changes"), r.changes.Describe("changes"), mismatchAdvice))
	}
	var loaded *pb.LoadedIDs
	if err := r.outlast(ctx, func() (err error) {
		loaded, err = r.loadPlansIDs(ctx)
		return err
	}); err != nil {
		return err
	}
	lost, err := r.lostIDs(ctx, loaded, r.plan.At)
	if err != nil {
		return err
	}
	// Once the count is settled, control refuses any disk that lacks what was loaded.
	if err := r.awaitDurable(ctx, now.Origin); err != nil && !isRefusal(err) {
		return err
	}
	r.record, err = askControl(ctx, r.Cluster, pb.BackupsClient.FinishRestore, &pb.FinishRestoreRequest{Cluster: r.id(), Timeline: timeline.Chain(now.Origin.Timelines).Current(), LostIds: lost})
	return err
}

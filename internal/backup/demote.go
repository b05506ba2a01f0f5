package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxDemotionLag is how far a standby may trail when a demotion begins. Nothing commits while it loads that much.
const maxDemotionLag = time.Minute

// sinkPatience is how long a demotion waits for sinks. One that is further behind goes on in the promoted cluster.
const sinkPatience = 5 * time.Second

// Demoted describes a cluster that commits nothing.
type Demoted struct {
	// At is where its history ends.
	At timestamp.TS `json:"at"`
	// Promotable says that a standby can now be promoted with no loss. Promoted is the one that has been, or 0.
	Promotable bool   `json:"promotable"`
	Promoted   uint64 `json:"promoted,string,omitempty"`
}

// Demote ends the cluster's history, and lets a standby of the location continue it. It goes on with a demotion
// that has begun. With force it only ends the history, and waits for neither a standby nor the log.
func (c *Cluster) Demote(ctx context.Context, to *archive.Archive, force bool) (*Demoted, error) {
	if owner, err := to.Cluster(ctx); err != nil {
		return nil, err
	} else if owner != c.id() {
		return nil, fmt.Errorf("%s holds the backups of cluster %d, and this is cluster %d, so nothing was changed", to, owner, c.id())
	}
	h, err := to.Handover(ctx)
	if err != nil {
		return nil, err
	}
	d := c.latest.Load().Lineage.GetDemotion()
	onlyStop := force || h.Promoted != 0 && !h.LacksCarried(d.GetFinal())
	if d == nil {
		if !onlyStop {
			if err := c.awaitStandby(ctx, to); err != nil {
				return nil, fmt.Errorf("%w. The cluster was not demoted", err)
			}
		}
		if lost, _ := c.LostIDs(ctx); lost != nil {
			c.log.Warn("this cluster may have lost ids, and a standby without the history of that time refuses every request that has one: see `rangefeed recover ids`")
		}
		if d, err = c.beginDemotion(ctx, to); err != nil {
			return nil, err
		}
	}
	// Only one location may decide, or one could allow the promotion and another the undoing.
	if decides, err := archive.Open(d.Url, d.S3Endpoint); err != nil || decides.Place() != to.Place() {
		return nil, fmt.Errorf("the cluster is demoted in favour of a standby of %s: give that location, or undo the demotion first", d.Url)
	}
	final := timestamp.TS(d.Final)
	c.log.Info("the cluster takes no more transactions", "history_ends", archive.Moment(final))
	if err := c.awaitTimestamp(ctx, final); err != nil {
		return nil, err
	}
	if !onlyStop {
		if err := c.completeDemotion(ctx, to, final); err != nil && h.Promoted != 0 {
			return nil, fmt.Errorf("%w. Run the command again", err)
		} else if err != nil {
			return nil, fmt.Errorf("%w. Run the command again, or go back with `rangefeed demote --undo`", err)
		}
	}
	return &Demoted{final, !onlyStop, h.Promoted}, nil
}

// awaitStandby returns once a standby has shown that it follows the log closely, and can serve the cluster's consumers.
func (c *Cluster) awaitStandby(ctx context.Context, to *archive.Archive) error {
	began := c.latest.Load().Origin.Ts
	c.log.Info("waiting for a standby to reach the present")
	return c.useLocation(ctx, func() error {
		notes, err := to.Standbys(ctx)
		if err != nil {
			return err
		} else if len(notes) == 0 {
			return refusal{fmt.Errorf("no standby follows %s: start one with `rangefeed standby`, or give --force to stop all commits without one", to)}
		}
		now, err := askControl(ctx, c, pb.BackupsClient.Survey, &pb.SurveyRequest{Carried: true})
		if err != nil {
			return err
		}
		var obstacles []error
		for _, note := range notes {
			obstacle := checkStandby(note, began, now)
			if obstacle == nil {
				return nil
			}
			obstacles = append(obstacles, fmt.Errorf("standby %d %w", note.Cluster, obstacle))
		}
		if !slices.ContainsFunc(obstacles, func(err error) bool { return !errors.As(err, new(tooLow)) }) {
			return refusal{errors.Join(obstacles...)}
		}
		return errors.Join(obstacles...)
	})
}

// A tooLow is the obstacle of a standby's cluster version, which no waiting removes.
type tooLow struct{ error }

func checkStandby(note *pb.ArchiveStandby, began uint64, now *pb.SurveyResponse) error {
	if note.Reached == 0 {
		return errors.New("has yet to load its backup")
	}
	if note.Outdated {
		return errors.New("could not take over the transactions' ids: upgrade its nodes, and its `rangefeed standby`")
	}
	if reached := timestamp.TS(note.Reached); note.Reached < began || timestamp.TS(now.Origin.Ts).Sub(reached) > maxDemotionLag {
		return fmt.Errorf("has reached only %s: see that `rangefeed sink backup` and `rangefeed standby` are running", archive.Moment(reached))
	}
	if err := now.Origin.CheckHeir(note.ClusterVersion); err != nil { // The note is from after the command began.
		return tooLow{err}
	}
	for _, h := range consumersOf(now.Origin) {
		if isHeld(h, now) && !isHeld(h, note) {
			return fmt.Errorf("has the history only from %s, and consumer %q has not come so far: let that catch up, or remove it with `rangefeed consumer delete`. "+
				"If its keys are quiet and it is done with their last change, move it on with `rangefeed consumer ack`",
				archive.Moment(horizonFor(h, note)), h.Name)
		}
	}
	if name := loadFromBefore(note.Backup, now.Origin); name != "" {
		return fmt.Errorf("has a backup that may be from after consumer %q began its snapshot, and could then not go on with that: let it finish, or remove it with `rangefeed consumer delete`", name)
	}
	return nil
}

// awaitSinks gives the sinks that are running a moment to commit the end of the history, since they can commit nothing here once their record is passed on.
func (c *Cluster) awaitSinks(ctx context.Context, final timestamp.TS) error {
	for began := time.Now(); ; {
		now, err := askControl(ctx, c, pb.BackupsClient.Survey, &pb.SurveyRequest{Carried: true})
		if err != nil {
			return err
		}
		behind := func(e *pb.SinkEntry) bool {
			return e.Report.State == pb.SinkRunning && e.Report.Length != nil &&
				slices.ContainsFunc(now.Origin.Consumers, func(h *pb.Hold) bool { return h.Name == e.Report.Name && h.Ts < uint64(final) })
		}
		if !slices.ContainsFunc(now.Origin.Carried.GetSinks(), behind) || time.Since(began) > sinkPatience || !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

func (c *Cluster) beginDemotion(ctx context.Context, to *archive.Archive) (*pb.Demotion, error) {
	d := &pb.Demotion{Url: to.Location().Url, S3Endpoint: to.Location().S3Endpoint}
	if err := c.useLocation(ctx, func() (err error) {
		d.Steps, err = to.BeginDemotion(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	return askControl(ctx, c, pb.BackupsClient.Demote, &pb.DemoteRequest{Cluster: c.id(), Demotion: d})
}

// completeDemotion records the demotion in the location, once that has every commit.
func (c *Cluster) completeDemotion(ctx context.Context, to *archive.Archive, final timestamp.TS) error {
	c.log.Info("passing on the transactions' ids")
	ids, err := c.exportIDs(ctx, &pb.ExportRequest{Location: to.Location(), Ts: uint64(final), BytesPerSecond: math.MaxUint32, OfDemotion: true})
	if err != nil {
		return err
	}
	if err := c.awaitSinks(ctx, final); err != nil {
		return err
	}
	c.log.Info("waiting for the log to reach the end of the history")
	return c.useLocation(ctx, func() error {
		last, err := to.Tail(c.id(), final-1).Next(ctx, final)
		if err != nil {
			return err
		}
		saved := last.Until >= final
		if !saved { // A backup of the demoted cluster has every commit too, and a log that begins with it has none.
			backups, err := to.Backups(ctx)
			if err != nil {
				return err
			}
			saved = slices.ContainsFunc(backups, func(b archive.Backup) bool { return b.TS == final && b.Manifest != nil })
		}
		now, err := askControl(ctx, c, pb.BackupsClient.Survey, &pb.SurveyRequest{Carried: true, PassOn: saved})
		switch {
		case err != nil:
			return err
		case timeline.Lineage{Lineage: now.Lineage}.Final() != final:
			return refusal{errors.New("another command has undone the demotion")}
		case !saved:
			return cmp.Or(last.Obstacle, fmt.Errorf("the log has yet to reach %s: see that `rangefeed sink backup` is running", archive.Moment(final)))
		}
		origin := now.Origin
		origin.Consumers, origin.Ts, origin.Carried.Ids = namesOf(origin), uint64(final), ids
		return to.CompleteDemotion(ctx, origin)
	})
}

// UndoDemotion lets the cluster commit again, unless a standby may have been promoted. It reports whether the cluster was demoted.
func (c *Cluster) UndoDemotion(ctx context.Context, o RollCall) (bool, error) {
	d := c.latest.Load().Lineage.GetDemotion()
	if c.latest.Load().Restore.Unfinished() {
		return false, pb.ErrRestoring
	} else if d == nil {
		return false, nil
	}
	decides, err := archive.Open(d.Url, d.S3Endpoint)
	if err == nil {
		err = c.callRoll(ctx, o, func() (uint64, error) { return decides.BeginUndo(ctx, d) },
			func(asked uint64) error { return decides.UndoDemotion(ctx, d, asked, o.NotPromoted) })
	}
	if err == nil {
		c.log.Info("no standby can be promoted after this demotion any longer; opening the cluster")
		_, err = askControl(ctx, c, pb.BackupsClient.UndoDemotion, &pb.DemoteRequest{Cluster: c.id(), Demotion: d})
	}
	return true, err
}

package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These are the calls by which an operator says what copied directories are. See docs/copied-directories.md.

var errNoCopies = httpapi.Conflict("control has not found its directories to be copies, and serves as the cluster that they came from. " +
	"A snapshot of a disk is not noticed, nor is a backup that an earlier release wrote. If these are such copies, " +
	"stop every node, create an empty file named rangefeed.copied in each directory, start the nodes and run this again")

// servingButForOperator is serving, for the calls that must work while control waits for a decision on its copied directories, or to be rebuilt.
func (s *server) servingButForOperator() error {
	if err := s.serving(); !errors.Is(err, quorum.ErrCopied) && !errors.Is(err, errAwaitsRebuild) {
		return err
	}
	return nil
}

// postRestore serves a decision on control's own directories.
func (s *server) postRestore(decide func(context.Context) error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		p := httpapi.Body(w, r, maxBodyBytes)
		if p.Require("confirm"); !p.Bool("confirm") {
			p.Fail(`"confirm" must be true, since this can give up commits`)
		}
		if err := p.Err(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.Context(), 3*quorumWait)
		defer cancel()
		err := s.servingButForOperator()
		if err == nil {
			err = s.noteCopiedStart(ctx)
		}
		if err == nil {
			err = decide(ctx)
		}
		return answer(w, s.describeRestore(), err)
	}
}

// noteCopiedStart records that control may have old disks, so that its counts of the stores' writes vouch for nothing.
func (s *server) noteCopiedStart(ctx context.Context) error {
	if err := s.quorum.Sync(ctx); err != nil || s.quorum.CheckCopies() == nil {
		return err
	}
	_, mark := s.oracle.Bounds()
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		r.CopiedStart = &pb.CopiedStart{Ts: uint64(mark)}
		return nil
	})
}

// countCopy runs before a store that may have a copied directory is admitted. A store's original disk would show that
// control's copies are old. But copies that can form a quorum may all be one backup, whatever the operator has called them.
func (s *server) countCopy(ctx context.Context, store uint64) error {
	doubted, err := s.doubtedCopies(ctx)
	if doubted == nil {
		return err
	}
	var copies int
	err = s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if !hasCounted(r.CopiedStart, store) {
			r.CopiedStart.Stores = append(r.CopiedStart.Stores, store)
		}
		copies = len(r.CopiedStart.Stores)
		return nil
	})
	if err != nil || 2*copies <= directory.Replicas {
		return err
	}
	return s.declareLossOfCopies(ctx, doubted, doubted.Settled(), "control and stores may have been moved together, and cannot tell whether their directories were the latest")
}

// countOriginal runs when a store attends. Unless it has joined from a copy, its original disk has now agreed with
// control's copies, and so it is no sign of a backup if that store is moved too.
func (s *server) countOriginal(ctx context.Context, store uint64) error {
	timelines, _ := s.oracle.Timelines()
	if start := s.roster.Local().CopiedStart; start == nil || hasCounted(start, store) || timelines.Settled() >= timestamp.TS(start.Ts) {
		return nil
	}
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if !hasCounted(r.CopiedStart, store) {
			r.CopiedStart.Originals = append(r.CopiedStart.Originals, store)
		}
		return nil
	})
}

func hasCounted(start *pb.CopiedStart, store uint64) bool {
	return slices.Contains(start.Stores, store) || slices.Contains(start.Originals, store)
}

// doubtedCopies returns the timelines if control has started from copies, and since then neither has every range worked nor has a loss been declared.
func (s *server) doubtedCopies(ctx context.Context) (timeline.Chain, error) {
	if err := s.quorum.Sync(ctx); err != nil || s.roster.Local().CopiedStart == nil {
		return nil, err
	}
	timelines, known := s.oracle.Timelines()
	since := timestamp.TS(s.roster.Local().CopiedStart.Ts)
	if !known {
		return nil, errNoTimelines
	} else if timelines.Settled() >= since || len(s.oracle.Lineage().Unaccepted(since-1, since, nil)) > 0 {
		return nil, nil
	}
	return timelines, nil
}

// declareLossOfCopies gives up whatever the original directories committed after they were copied.
// Those of a standby can have done so only if they were promoted, so it leaves the matter to its own promotion.
func (s *server) declareLossOfCopies(ctx context.Context, timelines timeline.Chain, from timestamp.TS, cause string) error {
	if r := s.restore.Local().GetStandby(); r != nil && !r.Sealed {
		return s.restore.Update(ctx, func(r *pb.RestoreRecord) error {
			r.CopiedAt = min(cmp.Or(r.CopiedAt, r.At), max(uint64(from), r.Parent.GetTs()))
			return nil
		})
	}
	s.node.Log.Warn("declaring a loss; `rangefeed status` has its id", "because", cause)
	return s.oracle.Declare(ctx, oracle.Break{Timeline: timelines.Current(), LostFrom: from, SetBack: true, Cause: cause})
}

// reachPresent is for a loss that must reach up to the present, which takes an oracle that believes the clocks.
func (s *server) reachPresent(ctx context.Context) error {
	if err := s.oracle.Doubt(); err != nil {
		return httpapi.Conflict("%v. Then run this again", err)
	}
	_, err := s.oracle.NextForNode(ctx, 1)
	return err
}

// restoreCopied makes the copies a cluster of their own, whose parent is the one that they were copied from.
func (s *server) restoreCopied(ctx context.Context) error {
	if err := s.reachPresent(ctx); err != nil {
		return err
	}
	waiting := s.quorum.CheckCopies() != nil
	if err := s.quorum.Sync(ctx); err != nil {
		return err
	}
	switch timelines, known := s.oracle.Timelines(); {
	case !known:
		return errNoTimelines
	case s.oracle.Lineage().Parent().GetNextTimeline() == timelines.Current(): // The call is a repeat.
	case !waiting && s.oracle.Lineage().Parent() != nil:
		return httpapi.Conflict("this cluster has already been restored from cluster %d, and `rangefeed status` lists its losses. If you meant another restore: %v",
			s.oracle.Lineage().Parent().ClusterId, errNoCopies)
	case !waiting:
		return errNoCopies
	case s.restore.Local().Unfinished(): // Its record names the cluster's id, and the restore or the promotion gives it its parent.
		return httpapi.Conflict("these directories are of a standby, or of a restore that has not finished, so nothing was changed. " +
			"Stop their originals and run `rangefeed restore --moved`. Then go on with `rangefeed standby`, `promote` or `restore --from`")
	default:
		parent := &pb.Ancestor{ClusterId: s.quorum.ClusterID(), Copied: true}
		err := s.oracle.Declare(ctx, oracle.Break{
			Timeline: timelines.Current(), Parent: parent, LostFrom: timelines.Settled(),
			Cause: fmt.Sprintf("the cluster was restored from copies of the directories of cluster %d", parent.ClusterId),
		})
		if err != nil {
			return err
		}
		s.node.Log.Warn("the copied directories now serve as a new cluster", "cluster", s.quorum.ClusterID(), "parent", parent.ClusterId)
	}
	return s.quorum.AcceptCopies(ctx)
}

func (s *server) postAcceptCopy(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("store")
	id := storeParam(p, "store")
	if err := p.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), 3*quorumWait)
	defer cancel()
	err := s.acceptCopy(ctx, id)
	return answer(w, s.describeRestore(), err)
}

// acceptCopy lets the replicas of a store whose directory is a copy go on without the lost stores that they wait for.
// Those may have had the only other copy of a commit, so it first declares a loss, and outwaits the feeds that have not heard of it.
func (s *server) acceptCopy(ctx context.Context, id uint64) error {
	if err := s.serving(); err != nil {
		return err
	}
	record, err := s.roster.Get(ctx)
	if err != nil {
		return err
	}
	store, stats := roster.Find(record, id), s.live.Stats(id)
	waitsForLost := func(p *pb.PeerStats) bool { return p.WaitingReplicas > 0 && roster.Find(record, p.StoreId).GetLost() }
	timelines, known := s.oracle.Timelines()
	switch {
	case store.CopyAccepted():
		return nil
	case !known:
		return errNoTimelines
	case !s.live.Up(id) || !stats.GetCopied() || !slices.ContainsFunc(stats.GetPeers(), waitsForLost):
		return httpapi.Conflict("store %d is not a running copy that waits for a lost store; `rangefeed status` names any that is", id)
	}
	if err := s.awaitAnswers(ctx, record, id); err != nil {
		return err
	}
	// What is settled may rest on the lost disk alone, and the third replica may be any distance behind. So the loss has no lower bound.
	err = s.oracle.Declare(ctx, oracle.Break{
		Timeline: timelines.Current(), OfCopy: true,
		Cause: fmt.Sprintf("a copy of the directory of store %d was accepted after another store's disk was lost", id),
	})
	if err == nil {
		err = s.outwaitLeases(ctx)
	}
	if err != nil {
		return err
	}
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error { return roster.AcceptCopy(r, id, store.Incarnation) })
}

// awaitAnswers waits until a copy has been answered by every store that it waits for and that is not lost.
// Such a store may know that the copy is too old, and the copy then sets its data aside, whether or not it was accepted.
func (s *server) awaitAnswers(ctx context.Context, record *pb.RosterRecord, id uint64) error {
	silent := func(p *pb.PeerStats) bool { return p.WaitingReplicas > 0 && !roster.Find(record, p.StoreId).GetLost() }
	for began := time.Now(); ; {
		peers := s.live.Stats(id).GetPeers()
		i := slices.IndexFunc(peers, silent)
		if i < 0 {
			return nil
		} else if time.Since(began) > quorumWait || !sleep.For(ctx, watchInterval) {
			return httpapi.Conflict("store %d has yet to answer the copy, so nothing was changed: start it, or mend its link to store %d, and run this again. "+
				"If it is lost too, or if the copy then sets its data aside as too old, run `rangefeed recover ranges`", peers[i].StoreId, id)
		}
	}
}

func (s *server) describeRestore() adminapi.Restore {
	return adminapi.Restore{ClusterID: s.quorum.ClusterID(), Lineage: s.describeLineage()}
}

func (s *server) describeLineage() adminapi.Lineage {
	lineage := s.oracle.Lineage()
	return adminapi.Lineage{
		ParentID: lineage.Parent().GetClusterId(),
		Losses:   httpapi.LossesOf(lineage.Unaccepted(s.lowestHorizon(), timestamp.Max, nil)),
	}
}

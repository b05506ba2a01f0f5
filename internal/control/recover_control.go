package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/decisions"
	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/rebuild"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file rebuilds an empty control from the stores. See docs/recovery.md.

const (
	// offerLife is how long an offer counts, so that a store which has been stopped drops out of the plan.
	offerLife = 2 * time.Second
	// maxOffers bounds the offers that are kept, and maxOfferedID the ids in them.
	maxOffers, maxOfferedID = 1 << 14, 1 << 24
	// unheardLead is how far the old oracle's timestamps may have been beyond all that a store had saved.
	unheardLead = 4 * time.Second
	// maxClockWait is how long a rebuild waits for control's clocks to reach what the stores have heard.
	maxClockWait = 30 * time.Second
)

var errAwaitsRebuild = errors.New("control is empty, and waits to be rebuilt: restart every store, and run `rangefeed recover control`. For a new cluster, start control without --recover")

// offers are the latest from each address.
type offers struct {
	mu     sync.Mutex
	latest map[string]timedOffer
	// decisions are from the capture nodes.
	decisions decisions.Offers
}

type timedOffer struct {
	*pb.StoreOffer
	at time.Time
}

func (o *offers) add(offer *pb.StoreOffer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.latest) < maxOffers {
		o.latest[offer.Join.Address] = timedOffer{offer, time.Now()}
	}
}

// current returns those that still count, in the order of their stores.
func (o *offers) current() (list []*pb.StoreOffer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.latest, func(_ string, offer timedOffer) bool { return time.Since(offer.at) > offerLife })
	for _, offer := range o.latest {
		list = append(list, offer.StoreOffer)
	}
	slices.SortFunc(list, func(a, b *pb.StoreOffer) int { return cmp.Compare(a.Join.StoreId, b.Join.StoreId) })
	return list
}

// awaitsRebuild reports whether control is empty, and must not become a new cluster. Config.Recover does nothing after that.
func (s *server) awaitsRebuild() bool { return s.cfg.Recover && roster.LastID(s.roster.Local()) == 0 }

type recoveryService struct {
	pb.UnimplementedControlRecoveryServer
	*server
}

func (s recoveryService) Offer(_ context.Context, offer *pb.StoreOffer) (*pb.StoreOfferResponse, error) {
	highest := slices.Max(append([]uint64{offer.Join.GetStoreId(), offer.Notes.GetLastStore()}, offer.Notes.GetStores()...))
	for _, seen := range offer.Record.GetPeers() {
		highest = max(highest, seen.Store)
	}
	if highest > maxOfferedID {
		return nil, status.Errorf(codes.InvalidArgument, "no cluster has had a store %d", highest)
	}
	wanted := s.quorum.Err() == nil && s.awaitsRebuild()
	if wanted && offer.Join.GetStoreId() != 0 {
		s.offers.add(offer)
	}
	if wanted && offer.Decisions != nil {
		lacked, err := s.offers.decisions.Take(offer.Decisions)
		return &pb.StoreOfferResponse{WantsDecisions: lacked}, err
	}
	return &pb.StoreOfferResponse{Wanted: wanted}, nil
}

func (s *server) postRecoverControl(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	filesChecked, lostCaptures := p.Bool("files_checked"), p.Strings("lost_captures")
	lost, confirmed, err := recoveryParams(p)
	if err != nil {
		return err
	}
	s.recovering.Lock()
	defer s.recovering.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), recoveryTime)
	defer cancel()
	reply, err := s.recoverControl(ctx, lost, lostCaptures, confirmed, filesChecked)
	return answer(w, reply, err)
}

func (s *server) recoverControl(ctx context.Context, lost []uint64, lostCaptures []string, confirmed, filesChecked bool) (*adminapi.ControlRecovery, error) {
	if err := s.servingButForOperator(); err != nil {
		return nil, err
	}
	if err := s.quorum.Sync(ctx); err != nil {
		return nil, err
	}
	if !s.awaitsRebuild() && !s.oracle.Rebuilt() {
		return nil, httpapi.Conflict("this control does not wait to be rebuilt: for that, start every control node with an empty directory and --recover")
	}
	if s.awaitsRebuild() {
		sleep.For(ctx, offerLife) // Stores that have just been started or stopped then count as such.
		offered := s.offers.current()
		plan, err := rebuild.From(offered)
		if err != nil {
			return nil, httpapi.Conflict("%v", err)
		}
		if !confirmed {
			return s.describeRebuild(plan, offered), nil
		}
		if !slices.Equal(lost, plan.Missing) {
			return nil, httpapi.Conflict("--lost must name exactly the stores that have not offered their directories, which are now [%s]: "+
				"restart those that still exist, and look at the plan again", adminapi.JoinIDs(plan.Missing))
		}
		if unheard := s.offers.decisions.Unheard(plan.Witnesses); slices.ContainsFunc(unheard, func(address string) bool { return !slices.Contains(lostCaptures, address) }) {
			return nil, httpapi.Conflict("nothing has been changed. %s", adminapi.MissingCapturesAdvice(unheard))
		}
		if plan.Unproven && !filesChecked {
			return nil, httpapi.Conflict("nothing has been changed. %s", adminapi.UnprovenFilesAdvice)
		}
		if err := s.passOldTimestamps(ctx, plan.Heard, offered); err != nil {
			return nil, err
		}
		if err := s.rebuild(ctx, plan); err != nil {
			return nil, fmt.Errorf("the recovery has stopped, and can be run again: %w", err)
		}
	}
	return &adminapi.ControlRecovery{Rebuilt: true, Restore: s.describeRestore()}, nil
}

func (s *server) describeRebuild(plan *rebuild.Plan, offered []*pb.StoreOffer) *adminapi.ControlRecovery {
	reply := &adminapi.ControlRecovery{Missing: plan.Missing, LostFrom: plan.LostFrom, UnprovenFiles: plan.Unproven, Restore: s.describeRestore()}
	reply.ParentID, reply.MissingCaptures = plan.Parent, s.offers.decisions.Unheard(plan.Witnesses)
	_, reply.Captures = s.offers.decisions.Of(plan.Timelines)
	for _, o := range offered {
		reply.Stores = append(reply.Stores, adminapi.OfferedStore{ID: o.Join.StoreId, Address: o.Join.Address, Written: timestamp.TS(o.Join.DiskMemory.GetTimestamp())})
	}
	return reply
}

// passOldTimestamps returns once the oracle is beyond all that the old one may have handed out. Control has no
// earlier timestamp to judge its clocks by, so it refuses clocks that are far from those of most stores.
func (s *server) passOldTimestamps(ctx context.Context, heard timestamp.TS, offered []*pb.StoreOffer) error {
	var clocks []timestamp.TS
	for _, o := range offered {
		clocks = append(clocks, timestamp.TS(o.Join.Clock))
	}
	slices.Sort(clocks)
	median := clocks[len(clocks)/2]
	for {
		now, err := s.oracle.NextForNode(ctx, 1)
		switch {
		case err != nil:
			return err
		case now.Time().Sub(median.Time()) > confirmTolerance || max(heard, median).Time().Sub(now.Time()) > maxClockWait:
			return httpapi.Conflict("control's timestamps are at %s, the stores' clocks say %s, and they have heard a timestamp of %s: correct the clocks that are wrong, or wait until then. "+
				"If control's were wrong, start it again with empty directories", now.Time().Format(time.RFC3339), median.Time().Format(time.RFC3339), heard.Time().Format(time.RFC3339))
		case now > heard.Add(unheardLead) && oracle.Passed(now, median):
			return nil
		}
		sleep.For(ctx, healthInterval)
	}
}

// rebuild takes four steps, of which only the last lets any node in. A repeat goes on where a failure has stopped it.
func (s *server) rebuild(ctx context.Context, plan *rebuild.Plan) error {
	if current := s.timeline(); !s.oracle.Rebuilt() {
		err := s.oracle.Declare(ctx, oracle.Break{
			Timeline: current, Parent: &pb.Ancestor{ClusterId: plan.Parent, Copied: true}, Inherited: plan.Timelines,
			Rebuilt: &oracle.Rebuilt{Lineage: plan.Lineage, Revision: plan.Revision}, WriteOff: plan.Missing, LostFrom: plan.LostFrom,
			Cause: fmt.Sprintf("control was rebuilt from the stores of cluster %d, and cannot tell whether their disks were the latest", plan.Parent),
		})
		if err != nil {
			return err
		}
	} else if lineage := s.oracle.Lineage(); lineage.Parent().ClusterId != plan.Parent || plan.Revision > s.quorum.Revision() ||
		!slices.Equal(lineage.WrittenOff, plan.Lineage.WriteOff(plan.Missing).WrittenOff) {
		return httpapi.Conflict("a recovery from other stores was interrupted: start control again with empty directories")
	}
	err := s.horizon.Update(ctx, func(r *pb.HorizonRecord) error {
		_, spared := plan.History.Encode()
		horizon.RaiseEach(r, horizons.Of(uint64(plan.Horizon), spared))
		return horizon.HoldAll(r, pb.RecoveryHold, timestamp.TS(plan.Timelines[0].Began))
	})
	if err != nil {
		return err
	}
	batches, _ := s.offers.decisions.Of(plan.Timelines)
	if err := s.oracle.SeedDecisionLog(ctx, batches); err != nil {
		return err
	}
	s.node.Log.Warn("rebuilding control from the stores", "cluster", s.quorum.ClusterID(), "parent", plan.Parent, "lost_stores", plan.Missing)
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if roster.LastID(r) == 0 {
			proto.Merge(r, plan.Roster)
		}
		return nil
	})
}

package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/control/salvage"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file brings back the ranges that have lost their quorums. Package salvage says why its steps have this order.

const (
	// recoveryTime bounds one recovery, which goes on if its caller hangs up.
	recoveryTime = 5 * time.Minute
	// replacementsPerCall is how many a store makes in one turn of its loop.
	replacementsPerCall = 256
	// storeAnswerTime is how long a store is given to answer. It may first have to hear of a new timeline.
	storeAnswerTime = 10 * time.Second
	// surveyGap separates the surveys that must agree. A range that is only on the move looks different in each.
	surveyGap  = 500 * time.Millisecond
	maxSurveys = 20
)

// A rangeRecovery is one call of `rangefeed recover ranges`.
type rangeRecovery struct {
	*server
	lost []uint64
}

func (s *server) postRecoverRanges(w http.ResponseWriter, r *http.Request) error {
	lost, confirmed, err := recoveryParams(httpapi.Body(w, r, maxBodyBytes))
	if err != nil {
		return err
	}
	s.recovering.Lock()
	defer s.recovering.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), recoveryTime)
	defer cancel()
	reply, err := (&rangeRecovery{s, lost}).run(ctx, confirmed)
	return answer(w, reply, err)
}

// recoveryParams returns the stores that a request names as lost, in order, and whether it is to be carried out.
func recoveryParams(p *httpapi.Params) (lost []uint64, confirmed bool, err error) {
	p.Require("confirm")
	lost, confirmed = p.Uints("lost"), p.Bool("confirm")
	slices.Sort(lost)
	return slices.Compact(lost), confirmed, p.Err()
}

func (rec *rangeRecovery) run(ctx context.Context, confirmed bool) (*adminapi.RangeRecovery, error) {
	if err := rec.checkLost(ctx, confirmed); err != nil {
		return nil, err
	}
	plan, err := rec.draft(ctx, rec.timeline())
	// A replica that is behind may be waiting for a lost store, and then catches up only once that is written off.
	if !slices.ContainsFunc(rec.lost, func(id uint64) bool { return !roster.Find(rec.roster.Local(), id).GetLost() }) {
		err = cmp.Or(err, obstacleOf(plan))
	}
	if err == nil && confirmed && len(plan.Gaps) > 0 {
		plan, err = rec.carryOut(ctx)
	}
	reply := &adminapi.RangeRecovery{Lost: rec.lost, Gaps: []adminapi.Gap{}, Uncopied: plan.Uncopied, Lineage: rec.describeLineage()}
	for _, gap := range plan.Gaps {
		reply.Gaps = append(reply.Gaps, adminapi.Gap{
			Start: gap.Start, End: gap.End, Store: pb.StoreOf(gap.Source.GetId()), LastWrite: timestamp.TS(gap.Source.GetLastWrite()), Bytes: gap.Source.GetBytes(),
		})
	}
	return reply, err
}

// checkLost requires that the lost stores are exactly those that are down. A mere plan that names none takes all of those.
func (rec *rangeRecovery) checkLost(ctx context.Context, confirmed bool) error {
	if _, err := rec.now(ctx); err != nil {
		return err
	}
	record, err := rec.roster.Get(ctx)
	if err != nil {
		return err
	} else if record.FirstRange == nil {
		return httpapi.Conflict("the cluster has no range yet, so there is nothing to recover: it needs three stores")
	}
	for _, id := range rec.lost {
		if roster.Find(record, id) == nil {
			return httpapi.Conflict("there is no store %d", id)
		}
	}
	var down []uint64
	heardByPeers := rec.quorum.StoresOfPeers(ctx)
	for _, store := range rec.live.Stores(record) {
		switch up, named := store.Up || slices.Contains(heardByPeers, store.Id), slices.Contains(rec.lost, store.Id); {
		case store.Gone():
		case store.Reachable() && rec.live.Unknown(store.Id):
			return errors.New("this control node has only just started, and does not know which stores are up yet")
		case up && named && !rec.oracle.Lineage().WroteOff(store.Id):
			return httpapi.Conflict("store %d is running, so its disk is not lost. If it has only just stopped, run this again", store.Id)
		case !up && !named:
			down = append(down, store.Id)
		}
	}
	if len(rec.lost) == 0 && !confirmed {
		rec.lost = down
	} else if len(down) > 0 {
		return httpapi.Conflict("some stores are down, and may have the latest copy of a range: start them, or add them to --lost: %s", adminapi.JoinIDs(down))
	}
	return nil
}

// remaining returns the stores that are not given up.
func (rec *rangeRecovery) remaining() []placement.Store {
	return slices.DeleteFunc(slices.Clone(rec.live.Stores(rec.roster.Local())), func(store placement.Store) bool {
		return store.Gone() || slices.Contains(rec.lost, store.Id) || rec.oracle.Lineage().WroteOff(store.Id)
	})
}

// draft returns the first plan that two surveys in a row have given. It takes one with an obstacle only if that outlasts all the surveys.
func (rec *rangeRecovery) draft(ctx context.Context, timeline uint64) (salvage.Plan, error) {
	var last salvage.Plan
	for i := range maxSurveys {
		plan, err := rec.surveyReplicas(ctx, timeline)
		if err != nil || len(plan.Gaps) == 0 || plan.Equal(last) && (cmp.Or(plan.Obstacle, last.Obstacle) == nil || i == maxSurveys-1) {
			return plan, err
		}
		last = plan
		sleep.For(ctx, surveyGap)
	}
	return salvage.Plan{}, errors.New("the ranges keep changing: try again")
}

// plan returns a draft that can be carried out.
func (rec *rangeRecovery) plan(ctx context.Context, timeline uint64) (salvage.Plan, error) {
	plan, err := rec.draft(ctx, timeline)
	return plan, cmp.Or(err, obstacleOf(plan))
}

func obstacleOf(plan salvage.Plan) error {
	if plan.Obstacle == nil {
		return nil
	}
	return fmt.Errorf("%w: see in `rangefeed status` what it waits for, and try again", plan.Obstacle)
}

// carryOut returns the plan that it has followed.
func (rec *rangeRecovery) carryOut(ctx context.Context) (plan salvage.Plan, err error) {
	if left := len(rec.remaining()); left < directory.Replicas {
		return plan, httpapi.Conflict("every range needs %d stores, and the cluster would have %d: start stores with empty directories, and run this again", directory.Replicas, left)
	}
	if err := rec.writeOff(ctx); err != nil {
		return plan, err
	}
	// Each store that answers has stopped listening to the lost ones. So no commit can be lost after this, and the loss can end.
	before := rec.timeline()
	if plan, err = rec.plan(ctx, before); err != nil || len(plan.Gaps) == 0 {
		return plan, err
	}
	// A replica that is left may be any distance behind, so the loss has no lower bound.
	cause := "some ranges lost their quorums, and were recovered from what was left"
	if err := rec.oracle.Declare(ctx, oracle.Break{Timeline: before, Cause: cause, OfRanges: true}); err != nil {
		return plan, err
	}
	timelines, _ := rec.oracle.Timelines()
	own := timelines.After(before)
	if plan, err = rec.plan(ctx, own); err == nil {
		err = rec.replace(ctx, plan, own)
	}
	if err != nil { // Only an operator may try again, since that declares another loss.
		return plan, httpapi.Conflict("the recovery has stopped, and can be run again: %v", err)
	}
	return plan, nil
}

// writeOff shuts the lost stores out for good, and has the ranges that keep their quorums go on without them.
func (rec *rangeRecovery) writeOff(ctx context.Context) error {
	if err := rec.oracle.Declare(ctx, oracle.Break{Timeline: rec.timeline(), WriteOff: rec.lost}); err != nil {
		return err
	}
	return rec.roster.Update(ctx, func(r *pb.RosterRecord) error {
		for _, id := range rec.lost {
			roster.Lose(r, id)
		}
		return nil
	})
}

// replace has the stores make the new ranges, once no feed is served that has not heard of the loss.
func (rec *rangeRecovery) replace(ctx context.Context, plan salvage.Plan, timeline uint64) error {
	if err := rec.outwaitLeases(ctx); err != nil {
		return err
	}
	firstID, err := rec.ids.take(ctx, len(plan.Gaps))
	if err != nil {
		return err
	}
	stores := rec.remaining()
	var takers []salvage.Store
	for _, store := range stores {
		takers = append(takers, salvage.Store{ID: store.Id, Rack: store.Rack, Zone: store.Zone, Unfit: store.State != pb.StoreInfo_STATE_ACTIVE || store.ShortOfRoom || store.Damaged})
	}
	for _, gap := range plan.Gaps {
		rec.node.Log.Warn("recovering keys that had lost their quorum", "keys", gap.Span, "from_store", pb.StoreOf(gap.Source.GetId()), "lost_stores", rec.lost)
	}
	timelines, _ := rec.oracle.Timelines()
	if timelines.Current() != timeline {
		return errors.New("a new timeline has begun meanwhile")
	}
	destroy, create := plan.Orders(takers, firstID, timelines.First()-1)
	for _, orders := range []salvage.Orders{destroy, create} {
		if err := rec.giveOrders(ctx, stores, orders, timeline); err != nil {
			return err
		}
	}
	return nil
}

// giveOrders sends them in rounds, so that no call's time depends on how many ranges a store has.
func (s *server) giveOrders(ctx context.Context, stores []placement.Store, orders salvage.Orders, timeline uint64) error {
	for given := 0; ; given += replacementsPerCall {
		busy := slices.DeleteFunc(slices.Clone(stores), func(store placement.Store) bool { return len(orders[store.Id]) <= given })
		err := s.askStores(ctx, busy, timeline, func(ctx context.Context, i int, c pb.RangeRecoveryClient) error {
			rest := orders[busy[i].Id][given:]
			_, err := c.Replace(ctx, &pb.ReplaceRequest{Store: busy[i].Id, Timeline: timeline, Replacements: rest[:min(len(rest), replacementsPerCall)]})
			return err
		})
		if err != nil || len(busy) == 0 {
			return err
		}
	}
}

func (rec *rangeRecovery) surveyReplicas(ctx context.Context, timeline uint64) (salvage.Plan, error) {
	stores := rec.remaining()
	ids, lists := make([]uint64, len(stores)), make([][]*pb.HeldReplica, len(stores))
	err := rec.askStores(ctx, stores, timeline, func(ctx context.Context, i int, c pb.RangeRecoveryClient) error {
		resp, err := c.ListReplicas(ctx, &pb.ListReplicasRequest{Store: stores[i].Id, Timeline: timeline})
		ids[i], lists[i] = stores[i].Id, resp.GetReplicas()
		return err
	})
	if err != nil {
		return salvage.Plan{}, err
	}
	return salvage.Find(ids, slices.Concat(lists...)), nil
}

// askStores makes a call to each of the stores at once, and repeats it while that store is unavailable and the timeline lasts.
func (s *server) askStores(ctx context.Context, stores []placement.Store, timeline uint64, ask func(ctx context.Context, i int, c pb.RangeRecoveryClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeAnswerTime)
	defer cancel()
	var g errgroup.Group
	for i, store := range stores {
		g.Go(func() error {
			conn, err := s.conns.Get(store.Address)
			for again := err == nil; again; again = status.Code(err) == codes.Unavailable && s.timeline() == timeline && sleep.For(ctx, watchInterval) {
				conn.ResetConnectBackoff()
				err = ask(ctx, i, pb.NewRangeRecoveryClient(conn))
			}
			if err != nil {
				return fmt.Errorf("store %d at %s: %s", store.Id, store.Address, status.Convert(err).Message())
			}
			return nil
		})
	}
	return g.Wait()
}

// refuseWrittenOff denies timestamps to a store that a recovery has given up. Without them it can confirm no commit
// or read, even if it has only been paused, and wakes with a quorum of its old range and a client that still trusts it.
func (s *server) refuseWrittenOff(store uint64) error {
	if lineage := s.lineage.Load(); lineage != nil && lineage.WroteOff(store) {
		return status.Errorf(codes.Unavailable, "store %d has been given up by `rangefeed recover`", store)
	}
	return nil
}

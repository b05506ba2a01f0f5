package serve

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// reportToGroup checks a worker's report, and passes it to control.
func (s *Server) reportToGroup(ctx context.Context, report *pb.GroupReport, keys span.Set, partition change.Partition) (a *pb.GroupAssignment, _ error) {
	begin, err := checkReport(report, partition)
	if err != nil {
		return nil, httpapi.BadRequest("%v", err)
	}
	if err := node.CheckKeys(ctx, keys); err != nil && report.CrewSize == 0 {
		return nil, err
	}
	// No plain feed has such an owner, so none can read under a group's name.
	identity := fmt.Sprintf("group %q %d %q", timeline.KeysOf(keys, partition), report.KeyPart.GetParts(), report.KeyPart.GetSeparator())
	req := &pb.ReportToGroupRequest{Report: report, Owner: max(xxhash.Sum64String(identity), pb.SinkOwner+1), Snapshot: begin.snapshot}
	err = s.askAbout(ctx, report.Group, func(ctx context.Context) (err error) {
		select {
		case <-s.cfg.Started:
		default: // It may not know the version yet.
			return httpapi.Unavailable("this capture node is not serving yet")
		}
		if s.node.Version.Active() < version.Fourth {
			return httpapi.Conflict("the cluster has consumer groups once `rangefeed upgrade finalize` has been run")
		}
		if report.Epoch == 0 && !report.Leave && report.CrewSize == 0 {
			req.Keys = pb.HoldKeys(keys)
			if req.Begin, err = s.beginningOf(ctx, report.Group, keys, begin); err != nil {
				return err
			}
		}
		a, err = s.cfg.Control.ReportToGroup(ctx, req)
		if err == nil && a.GetEpoch() == 0 && !report.Leave {
			return httpapi.Unavailable("the group has more workers than its %d slots can use; this one can join once another has gone", pb.GroupSlots)
		}
		if err == nil {
			a.New = req.Begin != nil
		}
		return groupRefusal(report.Group, err)
	})
	return a, err
}

func checkReport(report *pb.GroupReport, partition change.Partition) (begin ifNew, err error) {
	if err = report.Check(); err == nil && report.IfNew != "" {
		begin, err = parseIfNew(report.IfNew)
	}
	if err == nil && (begin.rolling || partition.Of > 1) {
		err = errors.New("a group takes no partition, and no rolling snapshot: its workers divide the keys and their rows among themselves")
	}
	return begin, err
}

// beginningOf returns where a group that does not exist is to begin, or nil if it does exist.
func (s *Server) beginningOf(ctx context.Context, name string, keys span.Set, begin ifNew) (*uint64, error) {
	if _, err := s.cfg.Control.Horizon(ctx); err != nil { // That refuses while a restore is filling the cluster.
		return nil, err
	}
	hold, err := s.cfg.Control.Consumer(ctx, name)
	if hold.GetInDoubt() {
		return nil, nameInDoubt(hold)
	} else if !errors.Is(err, uplink.ErrNoConsumer) {
		return nil, err
	}
	r := request{consumer: name, ifNew: begin}
	r.Keys = keys
	if err := s.chooseBeginning(ctx, &r, nil, errors.Is(err, uplink.ErrConsumerMayBeLost)); err != nil {
		return nil, err
	}
	if begin.from != nil {
		return new(max(uint64(*begin.from), 1)), nil // No change is at 1, and a slot at 0 has yet to get its rows.
	}
	now, err := s.now(ctx)
	return new(uint64(now)), err
}

func groupRefusal(name string, err error) error {
	refused, _ := errors.AsType[*uplink.RefusedError](err)
	old, _ := errors.AsType[*timestamp.TooOldError](err)
	switch {
	case errors.Is(err, uplink.ErrNoConsumer):
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConsumerUnknown, "the group %q has been deleted, or lost in a disaster; start its workers again", name)
	case refused != nil && refused.Code == codes.FailedPrecondition && refused.Message != pb.ErrNamesPassedOn.Error():
		return nameTaken(refused.Message + "; all workers of a group must give the same keys, and group them by the same parts")
	case old != nil:
		e := httpapi.ResumeTooOld(old.TS, old.Horizon)
		e.Message += " (delete the group with `rangefeed consumer delete`, and start its workers with if_new=snapshot)"
		return e
	}
	return err
}

func (s service) ReportToGroup(ctx context.Context, m *pb.FeedGroupReport) (*pb.GroupAssignment, error) {
	keys, err := m.GetKeys().Set()
	if err != nil {
		return nil, grpcError(httpapi.BadRequest("%v", err))
	}
	a, err := s.reportToGroup(ctx, m.GetReport(), keys, m.GetKeys().GetPartition().Decode())
	return a, grpcError(err)
}

// postReport takes what stays the same for a worker in the query, as a feed does.
func (s *Server) postReport(w http.ResponseWriter, r *http.Request) error {
	q := httpapi.Query(r)
	report := &pb.GroupReport{Group: r.PathValue("name"), KeyPart: &pb.KeyPart{}}
	keys, partition := q.KeyFilter()
	report.IfNew, _ = q.String("if_new")
	report.Deletions = deletionsOf(q)
	parts, _ := q.Uint("parts")
	separator, given := q.Bytes("separator")
	if report.KeyPart.Parts, report.KeyPart.Separator = uint32(min(parts, 1<<16)), separator; !given && parts > 0 {
		report.KeyPart.Separator = []byte("/")
	}
	q.Require("worker")
	if worker, _ := q.String("worker"); worker != "" {
		report.Worker, report.Ticket = xxhash.Sum64String(worker)|1, rand.Uint64()|1
	}
	epoch, _ := q.Timestamp("epoch")
	done, _ := q.Timestamp("done")
	report.Epoch, report.Done, report.Yield, report.Leave = uint64(epoch), uint64(done), q.Bool("yield"), q.Bool("leave")
	if err := q.Err(); err != nil {
		return err
	}
	a, err := s.reportToGroup(r.Context(), report, keys, partition)
	if err != nil {
		return err
	}
	indexes := []uint32{}
	for _, slot := range a.GetSlots().GetSlots() {
		indexes = append(indexes, slot.GetIndex())
	}
	slots, err := proto.Marshal(a.GetSlots())
	if err == nil {
		httpapi.WriteJSON(w, map[string]any{
			"epoch": strconv.FormatUint(a.GetEpoch(), 10), "owns": indexes, "yield": a.GetYield(), "new": a.GetNew(),
			"from": timestamp.TS(a.GetFrom()), "snapshot": a.GetSnapshot(), "slots": base64.RawURLEncoding.EncodeToString(slots),
		})
	}
	return err
}

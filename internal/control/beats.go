package control

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var (
	errNoBeatsHere  = errors.New("only the oracle's node makes beats")
	errBeatsOverlap = status.Error(codes.InvalidArgument, "ask for one beat at a time")
)

func (s *server) newBeats() *beat.Hub {
	return beat.NewHub(beat.Config{Take: s.takeBeat, Stores: s.countStores})
}

// countStores includes those that are down.
func (s *server) countStores() (count int) {
	for _, store := range s.roster.Local().Stores {
		if store.Info.Reachable() {
			count++
		}
	}
	return count
}

// takeBeat implements [beat.Config.Take]. No other node than the oracle's sees all of the demand.
func (s *server) takeBeat(ctx context.Context) (*pb.TimestampsResponse, error) {
	if err := s.serving(); err != nil {
		return nil, err
	}
	unchecked := !s.cold.isOver() // Before the timestamp is taken.
	ts, err := s.oracle.NextForBeat(ctx)
	return s.oracle.Gap().Name(&pb.TimestampsResponse{Last: uint64(ts), ClusterId: s.quorum.ClusterID(), Unchecked: unchecked}), err
}

// beatService gives the stores their fences.
type beatService struct {
	pb.UnimplementedBeatsServer
	*server
}

func (s beatService) Follow(stream pb.Beats_FollowServer) error {
	if !s.oracle.Active() {
		return unavailable(errNoBeatsHere)
	}
	// Recv ends only once this handler has returned, so it cannot be waited for.
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	tickets := make(chan *beat.Ticket, 1)
	go func() { cancel(s.hearBeatRequests(stream, tickets)) }()
	for ticket := new(beat.Ticket); ; {
		select {
		case ticket = <-tickets:
		case <-ticket.Done:
			if ticket.Err != nil {
				return unavailable(ticket.Err)
			}
			if err := stream.Send(ticket.Beat); err != nil {
				return err
			}
			ticket = new(beat.Ticket)
		case <-ctx.Done():
			return unavailable(context.Cause(ctx))
		}
	}
}

func (s beatService) hearBeatRequests(stream pb.Beats_FollowServer, tickets chan<- *beat.Ticket) error {
	for {
		req, err := stream.Recv()
		if err != nil {
			return err
		}
		if req.Hurry != pb.Pace_PACE_RESTING {
			s.beats.Hurry(req.Hurry, timestamp.TS(req.After))
			continue
		}
		if err := s.refuseWrittenOff(req.StoreId); err != nil {
			return err
		}
		s.oracle.ReportDelay(req.StoreId, time.Duration(req.DelayMicros)*time.Microsecond)
		select {
		case tickets <- s.beats.Next(timestamp.TS(req.After)):
		default:
			return errBeatsOverlap
		}
	}
}

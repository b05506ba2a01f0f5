package serve

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func checkName(name string) error {
	if err := pb.CheckConsumerName(name); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	return nil
}

func describeConsumer(h *pb.Hold, now timestamp.TS) *pb.FeedConsumer {
	return &pb.FeedConsumer{
		Name:       h.GetName(),
		Ts:         h.GetTs(),
		LagMs:      max(0, now.Sub(timestamp.TS(h.GetTs())).Milliseconds()),
		HoldLeftMs: max(0, timestamp.TS(h.GetExpires()).Sub(now).Milliseconds()),
	}
}

// askAbout runs a call on one named consumer.
func (s *Server) askAbout(ctx context.Context, name string, ask func(context.Context) error) error {
	if err := checkName(name); err != nil {
		return err
	}
	if err := node.CheckConsumer(ctx, name); err != nil {
		return err
	}
	return s.askControl(ctx, func(ctx context.Context) error {
		err := ask(ctx)
		if errors.Is(err, uplink.ErrNoConsumer) {
			return httpapi.NotFound("there is no consumer named %q; an ack creates it, or a feed that says where it begins", name)
		}
		return err
	})
}

func (s *Server) ack(ctx context.Context, name string, ts timestamp.TS, at timeline.Position, by *pb.SinkRun, deletions *uint64) (c *pb.FeedConsumer, err error) {
	if by != nil {
		if err := node.CheckConsumer(ctx, by.Name); err != nil {
			return nil, err
		}
	}
	err = s.askAbout(ctx, name, func(ctx context.Context) error {
		now, err := s.nowAtLeast(ctx, ts)
		if err != nil {
			return err
		}
		if ts > now {
			return httpapi.BadRequest("ts (%s) is ahead of the oracle (%s)", ts, now)
		}
		if at.Partial {
			if err := s.markPartial(ctx, name, ts, deletions); err != nil {
				return err
			}
		}
		hold, err := s.cfg.Control.AckBy(ctx, name, ts, at.Loaded, by, deletions)
		if refused, _ := errors.AsType[*uplink.RefusedError](err); refused != nil && strings.HasPrefix(refused.Message, pb.ErrNameTaken.Error()) {
			return nameTaken(refused.Message)
		}
		c = describeConsumer(hold, now)
		return err
	})
	return c, err
}

func (s *Server) consumer(ctx context.Context, name string) (c *pb.FeedConsumer, err error) {
	err = s.askAbout(ctx, name, func(ctx context.Context) error {
		hold, err := s.cfg.Control.Consumer(ctx, name)
		if err != nil {
			return err
		}
		now, err := s.cfg.Control.Timestamp(ctx)
		c = describeConsumer(hold, now)
		return err
	})
	return c, err
}

func (s *Server) deleteConsumer(ctx context.Context, name string, deletions *uint64) error {
	return s.askAbout(ctx, name, func(ctx context.Context) error { return s.cfg.Control.DeleteConsumer(ctx, name, deletions) })
}

// reportSink checks every consumer that the report names, because a long
// interval would silence the alerts on another team's consumer.
func (s *Server) reportSink(ctx context.Context, report *pb.SinkReport) error {
	if err := report.Check(); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	for _, c := range report.Consumers {
		if err := node.CheckConsumer(ctx, c.Name); err != nil {
			return err
		}
	}
	return s.askAbout(ctx, report.Name, func(ctx context.Context) error { return sinkRefusal(s.cfg.Control.ReportSink(ctx, report)) })
}

// sinkRefusal gives control's refusal of a sink its code.
func sinkRefusal(err error) error {
	refused, _ := errors.AsType[*uplink.RefusedError](err)
	if refused != nil && refused.Message == pb.ErrPassedOn.Error() { // A sink would pass over a refusal, and must wait instead.
		return httpapi.Unavailable("%v", pb.ErrPassedOn)
	} else if refused != nil && refused.Code == codes.FailedPrecondition {
		return httpapi.Errorf(http.StatusConflict, pb.SinkRefusalCode(refused.Message), "%s", refused.Message)
	}
	return err
}

// consumers lists those that the caller may see.
func (s *Server) consumers(ctx context.Context) (all []*pb.FeedConsumer, err error) {
	err = s.askControl(ctx, func(ctx context.Context) error {
		if err := s.listings.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.listings.Release(1)
		holds, err := s.cfg.Control.Consumers(ctx)
		if err != nil {
			return err
		}
		now, err := s.cfg.Control.Timestamp(ctx)
		for _, hold := range holds {
			if node.CheckConsumer(ctx, hold.GetName()) == nil {
				all = append(all, describeConsumer(hold, now))
			}
		}
		return err
	})
	return all, err
}

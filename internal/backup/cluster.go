package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// controlTimeout is how long one control node gets to answer.
	controlTimeout = 10 * time.Second
	// pollInterval paces the questions to control while something is waited for.
	pollInterval = 200 * time.Millisecond
	// warnInterval paces warnings, and no wait that is shorter gets one.
	warnInterval = 5 * time.Second
	// patience is how long a command goes on without any progress. It can then be run again.
	patience = 10 * time.Minute
)

var errTooOld = errors.New("the cluster's version is older than this command supports, so nothing was changed: use the binary of its nodes, or upgrade. " + version.StopAll)

// A Cluster is a connection to control and to the stores.
type Cluster struct {
	admin    *client.Admin
	controls []string
	conns    *rpc.Pool
	log      *slog.Logger
	warnings rate.Sometimes

	answered atomic.Int64                      // The index of the control node that last answered.
	latest   atomic.Pointer[pb.SurveyResponse] // Nil until one has.
}

// Connect fails at once if no control node answers. Later failures are waited out.
func Connect(ctx context.Context, cfg client.AdminConfig, log *slog.Logger) (*Cluster, error) {
	dir, err := certs.Open(cfg.Certs)
	if err != nil {
		return nil, err
	}
	admin, err := client.NewAdmin(cfg)
	if err != nil {
		return nil, err
	}
	c := &Cluster{admin: admin, controls: cfg.Control, log: log, warnings: rate.Sometimes{Interval: warnInterval}}
	c.conns = rpc.NewPool(
		func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
			return rpc.Dial(address, dir, opts...)
		},
		func() []string {
			return slices.AppendSeq(slices.Clone(c.controls), maps.Values(c.latest.Load().GetStores()))
		},
	)
	if _, err = admin.Status(ctx); err == nil {
		_, err = c.survey(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends the connections.
func (c *Cluster) Close() {
	c.conns.Close()
	c.admin.Close()
}

// A refusal is an answer that trying again cannot change.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func isRefusal(err error) bool { return errors.As(err, new(refusal)) }

// fromStatus words a call's error for the operator, and marks it if it is final.
func fromStatus(err error) error {
	s := status.Convert(err)
	switch s.Code() {
	case codes.OK:
		return nil
	case codes.Aborted, codes.InvalidArgument, codes.PermissionDenied:
		return refusal{errors.New(s.Message())}
	case codes.Unimplemented:
		return refusal{errors.New("it runs a release without backups: upgrade the cluster first")}
	}
	return errors.New(s.Message())
}

// retry repeats an attempt until it succeeds, is refused, or has failed for too long.
func (c *Cluster) retry(ctx context.Context, attempt func() error) error {
	for since := time.Now(); ; {
		err := attempt()
		if err == nil || isRefusal(err) {
			return err
		}
		if err := c.pause(ctx, since, err); err != nil {
			return err
		}
	}
}

// pause waits before another attempt at what has made no progress since some time.
func (c *Cluster) pause(ctx context.Context, since time.Time, reason error) error {
	switch waited := time.Since(since); {
	case !sleep.For(ctx, min(waited+time.Millisecond, pollInterval)):
		return ctx.Err()
	case waited > patience:
		return fmt.Errorf("no progress for %s, so run the command again once this is mended: %w", patience, reason)
	case waited > warnInterval:
		c.warnings.Do(func() { c.log.Warn("still waiting", "for", waited.Round(time.Second), "because", reason) })
	}
	return nil
}

// askControl calls whichever control node answers.
func askControl[Request, Reply any](ctx context.Context, c *Cluster,
	method func(pb.BackupsClient, context.Context, Request, ...grpc.CallOption) (Reply, error), req Request) (reply Reply, err error) {
	next := int(c.answered.Load())
	err = c.retry(ctx, func() error {
		at := next % len(c.controls)
		next++
		conn, err := c.conns.Get(c.controls[at])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, controlTimeout)
		defer cancel()
		if reply, err = method(pb.NewBackupsClient(conn), ctx, req); err == nil {
			c.answered.Store(int64(at))
		}
		return fromStatus(err)
	})
	return reply, err
}

// survey returns the cluster's state, with a fresh timestamp.
func (c *Cluster) survey(ctx context.Context) (*pb.SurveyResponse, error) {
	s, err := askControl(ctx, c, pb.BackupsClient.Survey, &pb.SurveyRequest{})
	if err != nil {
		return nil, err
	}
	if !s.Carries {
		return nil, refusal{errTooOld}
	}
	if known := c.latest.Load(); known != nil && known.Origin.Cluster != s.Origin.GetCluster() {
		return nil, refusal{fmt.Errorf("control now answers for cluster %d, and did for cluster %d", s.Origin.GetCluster(), known.Origin.Cluster)}
	}
	c.latest.Store(s)
	return s, nil
}

// await surveys the cluster until there is no obstacle.
func (c *Cluster) await(ctx context.Context, obstacle func(*pb.ArchiveOrigin) error) error {
	return c.retry(ctx, func() error {
		s, err := c.survey(ctx)
		if err != nil {
			return err
		}
		return obstacle(s.Origin)
	})
}

func (c *Cluster) id() uint64 { return c.latest.Load().Origin.Cluster }

// useLocation is retry for the command's own reads and writes of a backup location.
func (c *Cluster) useLocation(ctx context.Context, attempt func() error) error {
	return c.retry(ctx, func() error {
		err := attempt()
		if archive.IsFinal(err) {
			return refusal{err}
		}
		return err
	})
}

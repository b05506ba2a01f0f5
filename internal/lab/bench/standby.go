package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// standbyPoll is how often the standby is asked how far it has come.
const standbyPoll = 50 * time.Millisecond

var standbyScenario = Scenario{
	Name: "standby", About: "a second cluster follows the log, is left behind and replays that, and is promoted", NeedsOwnCluster: true,
	setUp: (*stage).startStandbyCluster, afterwards: (*stage).switchOver,
	acts: []act{
		warmUp, {before.window, 5, nothing}, {"backup", 20, (*stage).startStandby},
		{"following", mainWindow, (*stage).watchStandby}, {"left behind", mainWindow, (*stage).stopFollowing},
	},
	summarize: func(_ *stage, s *summary) {
		s.table()
		s.facts("the standby trails, in ms:")
		s.facts("its replay:")
		s.facts("the switchover:")
	},
}

// A standbySite is a second cluster of the same size, and the commands that feed it.
type standbySite struct {
	*cluster.Cluster
	admin         *client.Admin
	binary        string
	log, follower *exec.Cmd
	started       chan struct{}    // Closed once those are set.
	from          client.Timestamp // It has the history from here on.
}

func (st *stage) startStandbyCluster() (err error) {
	local := st.cfg.Local
	local.Dir, local.Captures, local.Shards = filepath.Join(st.cluster.Dir, "standby"), 1, 0
	s := &standbySite{binary: local.Binary, started: make(chan struct{})}
	if s.binary == "" {
		if s.binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if s.Cluster, err = cluster.New(local); err != nil {
		return err
	}
	st.standby = s
	if s.admin, err = client.NewAdmin(client.AdminConfig{Control: s.ControlAddrs(), Certs: s.AdminCerts}); err != nil {
		return err
	}
	if err := s.Start(); err != nil {
		return err
	}
	// A standby that held as much as a real one would have as many ranges, and each costs a call for each stretch of the log.
	ctx, cancel := context.WithTimeout(context.Background(), prepareTimeout)
	defer cancel()
	_, err = Prepare(ctx, Target{Control: s.ControlAddrs(), Capture: s.CaptureAddrs(), Certs: s.AdminCerts}, local.Stores, st.cfg.Ranges, io.Discard)
	return err
}

func (s *standbySite) close() error {
	if s == nil {
		return nil
	}
	end(s.log)
	end(s.follower)
	if s.admin != nil {
		s.admin.Close()
	}
	return errors.Join(s.Crashed(), s.Close())
}

func end(cmd *exec.Cmd) {
	if cmd != nil && cmd.Process != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
}

func (s *standbySite) location() string { return filepath.Join(s.Dir, "backups") }

// command returns a verb that acts on either cluster.
func (s *standbySite) command(ctx context.Context, on *cluster.Cluster, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.binary, args...)
	cmd.Env = append(os.Environ(), "RANGEFEED_CERTS="+on.AdminCerts,
		"RANGEFEED_CONTROL="+strings.Join(on.ControlAddrs(), ","), "RANGEFEED_CAPTURE="+strings.Join(on.CaptureAddrs(), ","))
	return cmd
}

func (s *standbySite) run(ctx context.Context, on *cluster.Cluster, args ...string) (took time.Duration, _ error) {
	began := time.Now()
	if out, err := s.command(ctx, on, args...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("rangefeed %s: %w: %s", args[0], err, out)
	}
	return time.Since(began), nil
}

func (s *standbySite) follow(ctx context.Context) error {
	s.follower = s.command(context.WithoutCancel(ctx), s.Cluster, "standby", "--from", s.location())
	return s.follower.Start()
}

// await returns how far the standby has come, once that is above ts.
func (s *standbySite) await(ctx context.Context, ts client.Timestamp) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	for sleep.For(ctx, standbyPoll) {
		if status, err := s.admin.Status(ctx); err == nil && status.Standby != nil && status.Standby.Reached > ts {
			return status.Standby.Reached, nil
		}
	}
	return 0, fmt.Errorf("the standby has not passed %s: %w", ts, ctx.Err())
}

// startStandby may outlast its window, which then shows as lag in the next.
func (st *stage) startStandby(ctx context.Context) error {
	s, ctx := st.standby, context.WithoutCancel(ctx)
	defer close(s.started)
	s.log = s.command(ctx, st.cluster, "sink", "backup", "--name", "log", "--to", s.location(), "--interval", "1s")
	if err := s.log.Start(); err != nil {
		return err
	}
	if _, err := s.run(ctx, st.cluster, "backup", "--to", s.location()); err != nil {
		return err
	}
	status, err := st.admin.Status(ctx)
	if err != nil {
		return err
	}
	s.from = status.Now
	return s.follow(ctx)
}

func (st *stage) watchStandby(ctx context.Context) error {
	var lags []float64
	every(ctx, standbyPoll, func(int) {
		if status, err := st.standby.admin.Status(ctx); err == nil && status.Standby != nil {
			lags = append(lags, 1000*status.Standby.LagSeconds)
		}
	})
	if slices.Sort(lags); len(lags) > 0 {
		st.note("the standby trails, in ms: p50", lags[len(lags)/2])
		st.note("the standby trails, in ms: p99", lags[len(lags)*99/100])
		st.note("the standby trails, in ms: at most", lags[len(lags)-1])
	}
	return nil
}

func (st *stage) stopFollowing(context.Context) error {
	<-st.standby.started
	end(st.standby.follower)
	return nil
}

// timeReplay includes the start of the command.
func (st *stage) timeReplay(ctx context.Context) error {
	s := st.standby
	behind, err := s.admin.Status(ctx)
	if err != nil {
		return err
	}
	from, until, began := s.from, behind.Now, time.Now()
	if behind.Standby != nil {
		from = max(from, behind.Standby.Reached)
	}
	if err := s.follow(ctx); err != nil {
		return err
	}
	if _, err := s.await(ctx, until); err != nil {
		return err
	}
	took := time.Since(began).Seconds()
	missed, err := st.admin.Audit(ctx, from, until, client.Keys{})
	rate := float64(missed.Count) / took
	st.note("its replay: changes", float64(missed.Count))
	st.note("its replay: changes/s", rate)
	st.note("its replay: of which each store leads", rate/float64(len(s.Stores)))
	st.note("its replay: and applies", 3*rate/float64(len(s.Stores)))
	return err
}

// switchOver fails unless the promoted cluster has exactly the demoted one's changes.
func (st *stage) switchOver(ctx context.Context) error {
	s := st.standby
	if err := st.timeReplay(ctx); err != nil {
		return err
	}
	demotion, err := s.run(ctx, st.cluster, "demote", "--to", s.location())
	if err != nil {
		return err
	}
	promotion, err := s.run(ctx, s.Cluster, "promote")
	if err != nil {
		return err
	}
	demoted, err := st.admin.Status(ctx)
	if err != nil {
		return err
	}
	want, wantErr := st.admin.Audit(ctx, s.from, demoted.DemotedAt, client.Keys{})
	got, err := s.admin.Audit(ctx, s.from, demoted.DemotedAt, client.Keys{})
	if err = errors.Join(wantErr, err); err == nil && got != want {
		err = fmt.Errorf("the promoted cluster has the changes %+v, and the demoted one has %+v", got, want)
	}
	st.note("the switchover: ms to demote", float64(demotion.Milliseconds()))
	st.note("the switchover: ms to promote", float64(promotion.Milliseconds()))
	st.note("the switchover: changes that both clusters have", float64(got.Count))
	return err
}

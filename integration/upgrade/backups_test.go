//go:build integration

package upgrade

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/version"
)

// book sends a request with an id until it is not told to try again.
func (s site) book(id string) (status int, answer string) {
	s.Helper()
	s.await("the request is answered", func() bool {
		request := `{"id":"` + id + `","put":[{"key":"load/` + id + `","value":"booked"}]}`
		resp, err := http.Post("http://"+s.CaptureAddrs()[0]+"/v1/txn", "application/json", strings.NewReader(request))
		check(s.T, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		check(s.T, err)
		status, answer = resp.StatusCode, string(body)
		return status != http.StatusServiceUnavailable
	})
	return status, answer
}

// background starts a command that keeps running, and returns the function that ends it.
func (s site) background(args ...string) (end func()) {
	cmd := s.command(s.link, args...)
	cmd.Stderr = s.Output()
	check(s.T, cmd.Start())
	end = func() {
		_ = cmd.Process.Kill() // It may have ended already.
		_ = cmd.Wait()
	}
	s.Cleanup(end)
	return end
}

func (s site) wantRows(want string) {
	s.Helper()
	if got := s.rangefeed("kv", "scan", "load/"); got != want {
		s.Errorf("the rows are:\n%s\nwant:\n%s", got, want)
	}
}

func TestAnEarlierBuildsBackupIsRestoredAndItsStandbyTakesOver(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"d2c6d7c4", "c8955f36"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old, current, location := binaryOf(t, commit), clustertest.Binary(t), t.TempDir()
			primary, standby := startSite(t, old, cluster.Config{}), startSite(t, old, cluster.Config{})
			log := []string{"sink", "backup", "--name", "log", "--to", location, "--interval", "1s"}
			endLog := primary.background(append(log, "--from", primary.status().Now)...)
			primary.book("backed-up")
			primary.rangefeed("backup", "--to", location)
			endStandby := standby.background("standby", "--from", location)
			_, first := primary.book("logged")
			logged := primary.status().Now
			standby.await("the standby has the log", func() bool {
				var status struct{ Standby struct{ Reached string } }
				standby.get(standby.ControlAddrs()[0], "/v1/status", &status)
				return len(status.Standby.Reached) == len(logged) && status.Standby.Reached >= logged
			})
			endLog()
			endStandby()
			rows := primary.rangefeed("kv", "scan", "load/")
			if primary.status().Version < version.Supported().Oldest {
				if out, err := primary.command(current, "backup", "--to", location).CombinedOutput(); err == nil || !strings.Contains(string(out), version.StopAll) {
					t.Errorf("the new command's backup of a cluster that keeps no ids ends with %v:\n%s", err, out)
				}
			}

			restored := startSite(t, current, cluster.Config{})
			restored.rangefeed("restore", "--from", location)
			restored.wantRows(rows)
			restored.Stop()

			primary.restart(current)
			standby.restart(current)
			primary.background(log...)
			standby.background("standby", "--from", location)
			primary.book("upgraded")
			rows = primary.rangefeed("kv", "scan", "load/")
			primary.await("it is demoted", func() bool {
				out, err := primary.command(current, "demote", "--to", location).CombinedOutput()
				t.Logf("demote: %s", out)
				return err == nil
			})
			standby.rangefeed("promote")
			standby.wantRows(rows)
			if _, again := standby.book("logged"); again != first {
				t.Errorf("a request that was told %s is now told %s", first, again)
			}
		})
	}
}

func TestAClusterThatWasRestoredWithoutIDsRefusesToGuessOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	old, location := binaryOf(t, "d2c6d7c4"), t.TempDir()
	original, s := startSite(t, old, cluster.Config{}), startSite(t, old, cluster.Config{})
	original.book("old")
	original.rangefeed("backup", "--to", location)
	original.Stop()
	s.rangefeed("restore", "--from", location)
	s.restart(clustertest.Binary(t))
	if status, answer := s.book("old"); status != http.StatusGatewayTimeout || !strings.Contains(answer, "rangefeed recover ids") {
		t.Errorf("a repeat is told %d %s", status, answer)
	}
	if said := s.rangefeed("recover", "ids", "--json", "--confirm"); !strings.Contains(said, "lost_until") {
		t.Errorf("the command says %s", said)
	}
	s.await("a new request is taken", func() bool { status, _ := s.book("new"); return status == http.StatusOK })
	if said := s.rangefeed("recover", "ids", "--json"); strings.Contains(said, "lost_until") {
		t.Errorf("afterwards the command says %s", said)
	}
}

// The earlier stores give the true time of a restored id only to the one kind of probe that they know.
func TestARepeatKeepsItsAnswerWhileARestoredClusterIsUpgraded(t *testing.T) {
	t.Parallel()
	old, location := binaryOf(t, "c8955f36"), t.TempDir()
	original, s := startSite(t, old, cluster.Config{}), startSite(t, old, cluster.Config{})
	_, first := original.book("old")
	original.rangefeed("backup", "--to", location)
	original.Stop()
	s.rangefeed("restore", "--from", location)
	s.use(clustertest.Binary(t))
	for _, n := range slices.Concat(s.Captures, s.Stores) {
		n.Stop()
		s.start()
		if _, again := s.book("old"); again != first {
			t.Errorf("once %s is upgraded, a request that was told %s is told %s", n.Name, first, again)
		}
	}
}

func TestAStandbyTakesOverOnlyOnceItsUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, release, promotion string }{{"switchover", "f024a890", "--force=false"}, {"forced", "c8955f36", "--force"}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			current, location := clustertest.Binary(t), t.TempDir()
			primary, standby := startSite(t, current, cluster.Config{}), startSite(t, binaryOf(t, c.release), cluster.Config{})
			standby.restart(current)
			primary.background("sink", "backup", "--name", "log", "--to", location, "--interval", "1s", "--from", primary.status().Now)
			primary.rangefeed("backup", "--to", location)
			primary.rangefeed("sink", "parquet", "--name", "warehouse", "--to", t.TempDir(), "--until", primary.status().Now)
			primary.rangefeed("sink", "pause", "warehouse")
			paused := primary.status().Now
			standby.background("standby", "--from", location)
			standby.await("the standby has the pause", func() bool {
				var status struct{ Standby struct{ Reached string } }
				standby.get(standby.ControlAddrs()[0], "/v1/status", &status)
				return len(status.Standby.Reached) == len(paused) && status.Standby.Reached > paused
			})
			refused := standby.command(current, "promote", "--force")
			if c.name == "switchover" {
				refused = primary.command(current, "demote", "--to", location)
			}
			if out, err := refused.CombinedOutput(); err == nil || !strings.Contains(string(out), "run `rangefeed upgrade finalize` on it") {
				t.Fatalf("%s ends with %v:\n%s", refused.Args[1], err, out)
			}
			standby.await("the upgrade is finalized", func() bool { return standby.command(current, "upgrade", "finalize").Run() == nil })
			if c.name == "switchover" {
				primary.rangefeed("demote", "--to", location)
			}
			standby.rangefeed("promote", c.promotion)
			if said := standby.rangefeed("sink", "show", "warehouse"); !strings.Contains(said, "aused") {
				t.Errorf("the pause is gone:\n%s", said)
			}
		})
	}
}

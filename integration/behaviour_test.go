//go:build integration

package integration

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// These tests hold every client to one behaviour. Each client has a small program, which takes the capture nodes, a play, a name
// and an until. It reads the prefix NAME/ under that name, which is new, and acknowledges the checkpoint before each change.
//
//	read       does no more
//	interrupt  has its wait cut short after a change, in its language's usual way, and then loops again
//	close      has its feed closed after a change, from outside the loop where the library allows that
//	work       is a worker of a group, which acknowledges every checkpoint
//
// It prints "open", "got" for each change, "cut" for each wait that was cut short, and at last "end" or "refused".

// A cast is those programs, by their names.
type cast map[string]*process

// startCast returns once every program has opened its feed.
func (l *lab) startCast(t *testing.T, play string) cast {
	behave := filepath.Join(t.TempDir(), "behave")
	start(t, exec.Command("go", "build", "-o", behave, outside.Root("integration", "testdata", "behave"))).expectExit(t, 0, "")
	commands := map[string]*exec.Cmd{"go": exec.Command(behave), "java": outside.Java("tikv", "Behave")}
	for _, kind := range []string{"python-changes", "python-transactions", "asyncio-changes", "asyncio-transactions"} {
		commands[kind] = exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "behave.py"), kind)
	}
	c := cast{}
	for name, cmd := range commands {
		cmd.Args = append(cmd.Args, strings.Join(l.CaptureAddrs(), ","), play, name, l.now(t).Add(time.Hour).String())
		cmd.Env = append(os.Environ(), "PYTHONPATH="+outside.Root("python"), "PYTHONDONTWRITEBYTECODE=1")
		c[name] = start(t, cmd)
	}
	c.await(t, "open")
	return c
}

// await returns once each program has printed one of some lines, in which NAME stands for its name. None may come to an end.
func (c cast) await(t *testing.T, beginnings ...string) {
	t.Helper()
	for name, p := range c {
		eventually(t, fmt.Sprintf("%s prints one of %q", name, beginnings), func() error {
			running, out := p.running(), "\n"+p.output()
			found := slices.ContainsFunc(beginnings, func(b string) bool { return strings.Contains(out, "\n"+strings.ReplaceAll(b, "NAME", name)) })
			if len(p.printed("end")) > 0 || !found && !running {
				t.Fatalf("%s has ended before its until, where one of %q was due:%s", name, beginnings, out)
			} else if !found {
				return fmt.Errorf("it has printed:%s", out)
			}
			return nil
		})
	}
}

// write gives each program a change.
func (c cast) write(t *testing.T, l *lab, key string) {
	writes := map[string]string{}
	for name := range c {
		writes[name+"/"+key] = "due"
	}
	must(t, l.commit(t.Context(), writes))
}

func (c cast) wantWarningsOfNewNames(t *testing.T) {
	for name, p := range c {
		if !strings.Contains(p.output(), "is new") {
			t.Errorf("%s has not warned that its name is new:\n%s", name, p.output())
		}
	}
}

func TestNoClientsLoopEndsInSilenceBeforeItsUntil(t *testing.T) {
	t.Parallel()
	for play, check := range map[string]func(*testing.T, *lab, cast){
		"interrupt": func(t *testing.T, l *lab, c cast) {
			c.await(t, "cut")
			c.write(t, l, "2")
			c.await(t, "got\tNAME/2", "refused")
			cast{"asyncio-transactions": c["asyncio-transactions"], "asyncio-changes": c["asyncio-changes"]}.await(t, "got\tNAME/2")
		},
		"close": func(t *testing.T, _ *lab, c cast) { c.await(t, "refused") },
	} {
		t.Run(play, func(t *testing.T) {
			t.Parallel()
			l := startLabOf(t, cluster.Config{Captures: 1})
			c := l.startCast(t, play)
			c.wantWarningsOfNewNames(t)
			c.write(t, l, "1")
			c.await(t, "got\tNAME/1")
			check(t, l, c)
		})
	}
}

func TestEveryClientKeepsItsPlaceBeforeTheLastChangeOfQuietKeys(t *testing.T) {
	t.Parallel()
	const maxHold = 10 * time.Second
	l := startLabOf(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", maxHold.String(), "--gc-ttl", "2s"}}})
	c := l.startCast(t, "read")
	plain, err := http.Get("http://" + l.CaptureAddrs()[0] + "/v1/feed?consumer=http&prefix=go/&if_new=now")
	must(t, err)
	defer plain.Body.Close()
	go func() { _, _ = io.Copy(io.Discard, plain.Body) }()
	c.write(t, l, "1")
	written := l.now(t)
	c.await(t, "got\tNAME/1")
	admin := l.admin(t)
	eventually(t, "the horizon has passed a hold that was not renewed", func() error {
		status, err := admin.Status(t.Context())
		if err == nil && max(status.Horizon, status.UnheldHorizon) < written.Add(maxHold+time.Second) {
			err = fmt.Errorf("it is at %s", max(status.Horizon, status.UnheldHorizon))
		}
		return err
	})
	prefixes := map[string]string{"http": "go/"}
	for name, p := range c {
		p.kill()
		prefixes[name] = name + "/"
	}
	for name, prefix := range prefixes {
		r, err := l.feed.Read(t.Context(), client.Options{Consumer: name, Keys: client.Keys{Prefix: []byte(prefix)}, Until: new(l.now(t))})
		if err != nil {
			t.Fatalf("%s has lost its place: %v", name, err)
		}
		given := 0
		for _, err := range r.Changes(t.Context()) {
			must(t, err)
			given++
		}
		if r.Close(); given != 1 {
			t.Errorf("after a crash, %s gets %d changes, and not the one that it had in hand", name, given)
		}
	}
}

func TestEveryClientsWorkerRejoinsAfterItsGroupHasReadOnBeyondTheHorizon(t *testing.T) {
	t.Parallel()
	l := startLabOf(t, cluster.Config{Captures: 1})
	c := l.startCast(t, "work")
	c.wantWarningsOfNewNames(t)
	c.write(t, l, "1")
	c.await(t, "got\tNAME/1")

	ctx, leave := context.WithCancel(t.Context())
	var standIns sync.WaitGroup
	defer standIns.Wait()
	defer leave()
	for name, p := range c {
		p.signal(syscall.SIGSTOP)
		w, err := l.feed.Join(ctx, client.Group{Name: name, Keys: client.Keys{Prefix: []byte(name + "/")}}, client.WorkerOptions{})
		must(t, err)
		standIns.Go(func() {
			defer w.Close()
			for _, err := range w.Batches(ctx) {
				if w.Ack(); err != nil && ctx.Err() == nil {
					t.Errorf("the stand-in for %s: %v", name, err)
				}
			}
		})
	}
	l.Captures[0].Kill() // So the paused workers must ask again for their former epochs' feeds.
	must(t, l.Captures[0].Start(), l.WaitReady(t.Context()))
	passed := l.now(t)
	for name, p := range c {
		l.waitForAck(t, name, passed, p)
	}
	l.forceHorizonTo(t, passed)
	leave()
	standIns.Wait()
	for _, p := range c {
		p.signal(syscall.SIGCONT)
	}
	c.write(t, l, "2")
	c.await(t, "got\tNAME/2")
}

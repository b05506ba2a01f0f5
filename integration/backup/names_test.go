package backup

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// advisedCommand finds the commands that a refusal names.
var advisedCommand = regexp.MustCompile("`rangefeed (consumer [^`]+)`")

// wantNamesPassedOn makes a call that a demoted cluster's successor would not know of.
func (s *site) wantNamesPassedOn(what string, call func(context.Context, *client.Client) error) {
	feed, err := client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Nanosecond})
	must(s.t, err)
	defer feed.Close()
	await(s.t, "the refusal of "+what, func() bool {
		err := call(s.t.Context(), feed)
		if err == nil {
			s.t.Fatalf("the demoted cluster has taken %s", what)
		}
		return strings.Contains(err.Error(), "has passed its consumers and groups on")
	})
}

// begins starts a name as a group or as a plain consumer, and ends it again.
func (s *site) begins(name string, group bool, ifNew client.Beginning) error {
	if group {
		m, err := s.feed.JoinAsMember(s.t.Context(), client.Group{Name: name, IfNew: ifNew})
		if err != nil {
			return err
		}
		return m.Leave()
	}
	r, err := s.feed.Read(s.t.Context(), client.Options{Consumer: name, IfNew: ifNew})
	if err == nil {
		r.Close()
	}
	return err
}

// follow runs one of the commands that a refusal names.
func (s *site) follow(refusal error, which int) {
	s.t.Helper()
	if refusal == nil {
		s.t.Fatal("a name that the disaster may have lost or set back has not been refused")
	}
	commands := advisedCommand.FindAllStringSubmatch(refusal.Error(), -1)
	if len(commands) <= which {
		s.t.Fatalf("this offers no way forward: %v", refusal)
	}
	s.begin(strings.Fields(commands[which][1])...).succeeds()
}

// aGroup is newer than the backup, and its worker runs on through the procedure.
func aGroup(s *site) func(*site, bool) {
	eta := client.Group{Name: "eta", IfNew: client.BeginWithSnapshot}
	old, err := s.feed.JoinAsMember(s.t.Context(), eta)
	must(s.t, err, s.begins("mirror", false, client.BeginWithSnapshot))
	return func(next *site, lossless bool) {
		if !lossless {
			lostNamesAreRefused(next)
			return
		}
		if standing, _ := old.Standing(); time.Now().Before(standing.Until) {
			s.t.Error("a worker of the demoted cluster has a lease beside the promoted cluster")
		}
		s.wantNamesPassedOn("a worker", func(ctx context.Context, c *client.Client) error { _, err := c.JoinAsMember(ctx, eta); return err })
		s.wantNamesPassedOn("a crew", func(ctx context.Context, c *client.Client) error {
			_, err := c.JoinCrew(ctx, client.Crew{Name: "crew", Size: 1})
			return err
		})
		s.wantNamesPassedOn("an acknowledgement", func(ctx context.Context, c *client.Client) error { return c.Ack(ctx, "reader", s.now()) })
		s.wantNamesPassedOn("a deletion", func(ctx context.Context, c *client.Client) error { return c.DeleteConsumer(ctx, "mirror") })
		s.wantNamesPassedOn("a new name", func(ctx context.Context, c *client.Client) error {
			_, err := c.Read(ctx, client.Options{Consumer: "late", IfNew: client.BeginNow})
			return err
		})
		must(s.t, next.begins("eta", true, ""), next.begins("fresh", false, client.BeginNow), next.begins("fresh-group", true, client.BeginNow))
	}
}

func lostNamesAreRefused(s *site) {
	for name, group := range map[string]bool{"eta": true, "mirror": false} {
		s.follow(s.begins(name, group, client.BeginWithSnapshot), 0)
		must(s.t, s.begins(name, group, client.BeginWithSnapshot))
	}
	s.follow(s.begins("another", false, client.BeginWithRolling), 1)
	must(s.t, s.begins("third", true, client.BeginNow))

	// This name is in the backup. Its reader may have gone on into what is lost.
	refusal := s.begins("early", true, client.BeginWithSnapshot)
	if !errors.As(refusal, new(*client.HistoryDivergedError)) {
		s.t.Errorf("a group from before the disaster got %v", refusal)
	}
	s.follow(refusal, 1)
	must(s.t, s.begins("early", true, ""))
}

func TestASwitchoverDoesNotBringBackTheDoubtOfAnEarlierRestore(t *testing.T) {
	t.Parallel()
	p, lost, dir := startPair(t, cluster.Config{}, t.TempDir()), start(t, cluster.Config{}), t.TempDir()
	lost.begin("backup", "--to", dir).succeeds()
	lost.Stop()
	p.primary.begin("restore", "--from", dir).succeeds()
	p.primary.follow(p.primary.begins("first", false, client.BeginWithSnapshot), 1)
	p.documented("backup").succeeds()
	p.documented("sink backup")
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()
	p.standby.begin("promote").succeeds()
	must(t, p.standby.begins("second", false, client.BeginWithSnapshot))
}

func TestALapsedNameIsStillRefusedAfterASwitchover(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Config{}, t.TempDir())
	lapsed := client.Options{Consumer: "mirror", IfNew: client.BeginWithSnapshot}
	must(t, p.primary.feed.Ack(t.Context(), lapsed.Consumer, p.primary.now()))
	horizon := p.primary.now().String()
	await(t, "the collection", func() bool { return p.primary.begin("gc", "--force", "--horizon", horizon).Wait() == nil })
	wantRefusal := func(s *site) {
		if _, err := s.feed.Read(t.Context(), lapsed); !errors.As(err, new(*client.ResumeTooOldError)) {
			t.Errorf("a mirror that has missed changes got %v", err)
		}
	}
	wantRefusal(p.primary) // That ends its hold.
	p.documented("sink backup")
	p.documented("backup").succeeds()
	p.documented("standby").awaitLine("following the log")
	p.documented("demote --to").succeeds()
	p.standby.begin("promote").succeeds()
	wantRefusal(p.standby)
}

package conformance

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// acceptingLosses returns the part of a query that accepts every loss which has been declared.
func (s site) acceptingLosses() string {
	query := url.Values{}
	for _, loss := range s.fullStatus().Losses {
		query.Add("accept_loss", loss.ID)
	}
	return query.Encode()
}

func TestNoFeedOrAuditCrossesTheLossOfARestoreUntilItAcceptsThat(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2, Shards: 2})
	kept := s.feed("").position(s.commit("invoice/1", "a"))
	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, kept.TS).is(200)
	s.Stop()
	putBack := s.copyFiles(s.Nodes()...)
	s.restart(nil, intact)
	lost := s.feed("").position(s.commit("invoice/2", "b"))
	s.startCopies(putBack, s.Nodes())
	losses := s.decide("restore", "--copied").Losses
	s.vouchesForNoDestination(client.Timestamp(kept.TS))
	fresh, id := s.feed(""), losses[0].ID
	third := s.commit("invoice/3", "c")
	s.same(fresh.past(third[0].TS), third)

	from, until := fmt.Sprint(kept.TS), fmt.Sprint(third[0].TS)
	s.call(s.capture, "GET /v1/feed?consumer=billing&accept_loss=%s", id).names(409, "commits that are now lost")
	s.rangefeed(0, "consumer", "ack", "billing", from)
	for query, code := range map[string]int{"": 409, "&accept_loss=other": 409, "&accept_loss=other," + id: 200} {
		if resp := s.request(s.capture, "GET /v1/feed?consumer=billing&until="+until+query, ""); resp.StatusCode != code {
			t.Errorf("a bare name with %q got %s", query, resp.Status)
		}
		for _, address := range []string{s.capture, s.control} {
			s.call(address, "GET /v1/audit?from=%s&until=%s%s", from, until, query).is(code)
		}
	}
	s.call(s.control, "GET /v1/audit?from=0&until=%d", losses[0].From).is(200)
	s.refuses(lost, "accept_loss="+id)
	resumed := s.feed("from=%s&history=%s&accept_loss=%s", from, kept.History, id)
	s.same(resumed.past(third[0].TS), third)
	past := resumed.position(third)
	s.feed("from=%d&history=%s", past.TS, past.History).await("checkpoint")

	for want, verb := range map[string][]string{"invoice/3": {"tail", "--history", kept.History}, "count=1 ": {"audit"}} {
		verb = append(verb, "--from", from, "--until", until)
		s.rangefeed(5, verb...)
		if out := s.rangefeed(0, append(verb, "--accept-loss", id)...); !strings.Contains(string(out), want) {
			t.Errorf("%s printed %q", verb[0], out)
		}
	}
	merging, err := client.New(client.Config{Addresses: s.CaptureAddrs()})
	s.must(err)
	defer merging.Close()
	_, err = merging.Read(s.context(), client.Options{From: new(client.Timestamp(kept.TS))})
	if e, ok := errors.AsType[*client.DataLostError](err); !ok || !slices.Equal(e.Losses, losses) {
		t.Errorf("the Go client got %v", err)
	}
}

// A bare timestamp has no history to refuse, and the old stores' audit agrees with their feed.
func TestAcceptingOldStoresDeclaresALoss(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	from := s.commit("invoice/1", "a")[0].TS
	copies := s.backUpFrozen()
	until := s.commit("invoice/2", "b")[0].TS
	s.settles()
	s.Stop()
	each(s.Stores, func(n *cluster.Node) { s.must(n.Restore(copies)) })
	s.rebuildControl()
	for _, verb := range []string{"tail", "audit"} {
		args := []string{verb, "--from", fmt.Sprint(from), "--until", fmt.Sprint(until)}
		s.rangefeed(5, args...)
		s.rangefeed(0, append(args, "--accept-loss", s.fullStatus().Losses[0].ID)...)
	}
	s.vouchesForNoDestination(client.Timestamp(from))
	feed, changes := s.feed(""), s.commit("invoice/3", "c")
	s.same(feed.past(changes[0].TS), changes)
}

// vouchesForNoDestination wants the cluster to know that it may lack the reports of a sink that started at owned.
func (s *site) vouchesForNoDestination(owned client.Timestamp) {
	feed, err := client.New(client.Config{Addresses: s.CaptureAddrs()})
	s.must(err)
	defer feed.Close()
	for code, question := range map[string]client.SinkReport{client.SinkDiscardsLost: {Discarded: &owned}, client.SinkRecordsLost: {Length: new(uint64(9))}} {
		question.Name, question.Destination, question.State, question.Owned = "ledger", "first", client.SinkStarting, &owned
		err := feed.ReportSink(s.context(), question)
		if refused, is := errors.AsType[*client.RefusedError](err); !is || refused.Code != code {
			s.must(errors.Join(fmt.Errorf("a sink's question was not refused with %s", code), err))
		}
	}
}

func TestAnIDThatNamesNoLossIsNotDroppedInSilence(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.feed("").await("checkpoint")
	now := s.now()
	for _, call := range []struct{ node, path string }{{s.capture, "feed"}, {s.capture, "audit"}, {s.ControlAddrs()[0], "audit"}} {
		resp := s.request(call.node, fmt.Sprintf("GET /v1/%s?from=%d&until=%d&accept_loss=misspelt%%0A", call.path, now, now), "")
		if reply := string(must(httputil.DumpResponse(resp, true))); resp.StatusCode != http.StatusOK || !strings.Contains(reply, `"misspelt\n"`) {
			t.Errorf("the reply to %v, with %s, says nothing of the id", call, resp.Status)
		}
	}
	var log strings.Builder
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), AcceptLoss: []string{"", "misspelt"}, Log: slog.New(slog.NewTextHandler(&log, nil))}))
	must(feed.Read(s.context(), client.Options{})).Close()
	if s.must(feed.Close()); !strings.Contains(log.String(), "misspelt") {
		t.Errorf("the Go client has logged %q", &log)
	}
}

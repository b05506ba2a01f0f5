package node_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// commit uses TiKV's own client, with nothing of ours around it.
func (h holder) commit(keys ...string) error {
	ca, cert, key := h.dir.Files()
	defer config.UpdateGlobal(func(c *config.Config) { c.Security = config.NewSecurity(ca, cert, key, nil) })()
	db, err := txnkv.NewClient(h.ControlAddrs())
	if err != nil {
		return err
	}
	defer db.Close()
	txn := must(db.Begin())
	for _, key := range keys {
		err = errors.Join(err, txn.Set([]byte(key), []byte("v")))
	}
	return errors.Join(err, txn.Commit(h.ctx))
}

func (c secureCluster) consumerStaysWithinItsCertificate(t *testing.T) {
	search, control, capture := c.as(t, certs.Consumer, "search"), c.Controls[0], c.Captures[0]
	feed := must(client.New(client.Config{Addresses: c.CaptureAddrs(), Certs: search.path}))
	defer feed.Close()
	from := must(feed.Now(c.ctx))
	if err := c.as(t, certs.Writer, "app").commit("load/1", "load/2", "load0secret", "secret/1", "truck/1"); err != nil {
		t.Fatal(err)
	}
	until := must(feed.Now(c.ctx))
	interval, ack := fmt.Sprintf("from=%s&until=%s", from, until), fmt.Sprintf(`{"ts":"%s"}`, until)
	snapshot := fmt.Sprintf("snapshot=true&from=%s&until=%[1]s", until)
	// Anybody can write a rolling snapshot's position, and this one claims all keys.
	madeUp := &pb.FeedResume{Ts: uint64(from), Since: uint64(from), Until: uint64(until - 1), Left: pb.BoundsOf(span.Set{})}
	madeUp.Keys = xxhash.Sum64String(string(timeline.KeysOf(span.Prefixes([]byte("load/")), client.Partition{})))
	rolling := "snapshot=rolling&" + interval + "&snapshot_resume=" + madeUp.Text()
	if code, reply := c.as(t, certs.Admin, "ada").do(capture, "POST /v1/consumers/billing-secret/ack", ack); code != http.StatusOK {
		t.Fatal(code, reply)
	}

	for _, step := range []struct {
		to      *cluster.Node
		request string
		want    string // In a 200, or "" for a 403.
	}{
		{capture, "GET /v1/feed?prefix=load/&before=true&" + interval, `"load/2"`},
		{capture, "GET /v1/feed?prefix=truck/&order=key&consumer=search&" + interval, `"truck/1"`},
		{capture, "GET /v1/feed?prefix=load/&" + snapshot, `"load/1"`},
		{capture, "GET /v1/feed?prefix=truck/&snapshot_after=a&" + snapshot, `"truck/1"`},
		{capture, "GET /v1/feed?prefix=load/&snapshot_after=m&" + snapshot, `"end"`},
		{capture, "GET /v1/feed?prefix=load/&" + rolling, `"load/2"`},
		{control, "GET /v1/clock", `"now"`},
		{control, "GET /v1/audit?prefix=load/&" + interval, `"count":2`},
		{capture, "GET /v1/feed?prefix=truck/&prefix=load/2&" + interval, `"count":2`},
		{control, "GET /v1/audit?prefix=truck/&prefix=load/&" + interval, `"count":3`},
		{capture, "POST /v1/consumers/search/ack", `"search"`},
		{capture, "POST /v1/consumers/search.3/ack", `"search.3"`},
		{capture, "GET /v1/consumers", `"consumers"`},

		{capture, "GET /v1/feed?" + interval, ""},
		{capture, "GET /v1/feed?partition=0/2&" + interval, ""},
		{capture, "GET /v1/feed?prefix=load&" + interval, ""},
		{capture, "GET /v1/feed?start=load/&" + interval, ""},
		{capture, "GET /v1/feed?start=load/&end=truck0&" + interval, ""},
		{capture, "GET /v1/feed?prefix=load/&prefix=s&prefix=truck/&" + interval, ""},
		{capture, "GET /v1/feed?prefix=load/&prefix=&" + interval, ""},
		{control, "GET /v1/audit?prefix=load/&prefix=s&" + interval, ""},
		{capture, "GET /v1/feed?prefix=load/&snapshot_after=s&" + rolling, ""},
		{capture, "GET /v1/feed?prefix=s&" + snapshot, ""},
		{capture, "GET /v1/feed?prefix=load/&consumer=billing&" + interval, ""},
		{control, "GET /v1/audit?" + interval, ""},
		{control, "GET /v1/audit?prefix=s&" + interval, ""},
		{capture, "POST /v1/consumers/billing/ack", ""},
		{capture, "POST /v1/consumers/searchlight/ack", ""},
		{capture, "GET /v1/consumers/billing", ""},
		{capture, "DELETE /v1/consumers/billing", ""},
	} {
		want, body := http.StatusOK, ""
		if step.want == "" {
			want = http.StatusForbidden
		}
		if strings.HasPrefix(step.request, "POST") {
			body = ack
		}
		if code, reply := search.do(step.to, step.request, body); code != want || !strings.Contains(reply, step.want) || strings.Contains(reply, "secret") {
			t.Errorf("%s: got %d %s\nwant %d %s", step.request, code, reply, want, step.want)
		}
	}

	if sum, err := feed.Audit(c.ctx, from, until, client.Keys{Prefix: []byte("load/")}); err != nil || sum.Count != 2 {
		t.Errorf("its own audit over gRPC: %v, %v", sum, err)
	}
	if sum, err := feed.Audit(c.ctx, from, until, client.Keys{Prefixes: [][]byte{[]byte("load/"), []byte("truck/")}}); err != nil || sum.Count != 3 {
		t.Errorf("the audit of both its prefixes over gRPC: %v, %v", sum, err)
	}
	_, oneTooMany := feed.Read(c.ctx, client.Options{Keys: client.Keys{Prefixes: [][]byte{[]byte("load/"), []byte("s")}}})
	_, read := feed.Read(c.ctx, client.Options{})
	_, audit := feed.Audit(c.ctx, from, until, client.Keys{})
	impostor := feed.ReportSink(c.ctx, client.SinkReport{Name: "billing", State: client.SinkRunning})
	excuse := feed.ReportSink(c.ctx, client.SinkReport{Name: "search", State: client.SinkRunning, Intervals: map[string]time.Duration{"billing": time.Hour}})
	if _, err := feed.PauseSink(c.ctx, "billing"); errors.Is(err, client.ErrNoSinkOrders) || !strings.Contains(fmt.Sprint(err), "admin's certificate") {
		t.Errorf("a consumer that pauses a sink is told: %v", err)
	}
	_, othersGroup := feed.JoinAsMember(c.ctx, client.Group{Name: "billing", Keys: client.Keys{Prefix: []byte("load/")}, IfNew: client.BeginNow})
	_, othersKeys := feed.JoinAsMember(c.ctx, client.Group{Name: "search.all", IfNew: client.BeginNow})
	for i, err := range []error{othersGroup, othersKeys, oneTooMany, read, audit, feed.Ack(c.ctx, "billing", until), feed.DeleteConsumer(c.ctx, "billing"), impostor, excuse} {
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Code != "forbidden" {
			t.Errorf("gRPC call %d got %v", i, err)
		}
	}
}

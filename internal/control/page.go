package control

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/web"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	pageClockInterval = time.Second
	// pageOracleWait is how long the web page waits before it does without an oracle.
	pageOracleWait = 500 * time.Millisecond
)

// pageSource feeds the web page, from one goroutine.
type pageSource struct {
	*server
	// The oracle said last at about lastAt. The page's time runs on from there, so
	// a wrong clock on this machine does not show as lag.
	last   timestamp.TS
	lastAt time.Time
}

func (p *pageSource) read(ctx context.Context, stretches int) web.Reading {
	hasOracle := p.setClock(ctx)
	r := web.Reading{Watermarks: map[uint64]web.Watermark{}, CaptureAges: map[string]time.Duration{}}
	if stretches > 0 { // Only a viewer is told whether the cluster is ready.
		r.Status = p.freshCensus(ctx)
	} else {
		r.Status = p.census()
	}
	r.Oldest = p.live.Oldest()
	if stretches > 0 && r.Oldest.Range == 0 { // Only a viewer needs a name, and finding it visits every store's list.
		names := p.live.Names(p.stranded.Local().Ranges...)
		if i := slices.IndexFunc(names, func(n *pb.RangeName) bool { return p.live.Locate(n.Start) == nil }); i >= 0 {
			r.Unled = names[i]
		}
	}
	if stretches > 0 {
		p.live.Frontier(func(f *frontier.Frontier) { r.Keyspace = f.Summary(stretches) })
	}
	captures := p.live.Captures()
	for id, w := range p.live.Watermarks() {
		r.Watermarks[id] = web.Watermark{TS: w.TS, Age: time.Since(w.Heard)}
	}
	for _, c := range captures {
		r.CaptureAges[c.Info.Address] = time.Since(c.Reported)
	}
	r.Now = p.last.Add(time.Since(p.lastAt))
	p.describe(r.Status, captures, p.horizon.Local())
	if stretches > 0 {
		p.describeVersions(r.Status, captures)
		r.Controls = p.heardControls()
		p.describeZones(r.Status, r.Controls)
	}
	if !hasOracle {
		r.Oracle, r.Ready = "", false
	}
	if !p.quorum.HasLeader() {
		r.Waiting = p.quorum.Waiting()
	}
	return r
}

// setClock reports whether the oracle has answered of late.
func (p *pageSource) setClock(ctx context.Context) bool {
	if time.Since(p.lastAt) < pageClockInterval {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, pageOracleWait)
	defer cancel()
	now, err := p.now(ctx)
	if err == nil {
		p.last, p.lastAt = now, time.Now()
	} else if p.last == 0 { // Never yet, so go by the clock, as of an interval ago.
		p.last, p.lastAt = timestamp.At(p.quorum.Now()).Add(-pageClockInterval), time.Now().Add(-pageClockInterval)
	}
	return err == nil
}

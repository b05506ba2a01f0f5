// Package web is the operator's page: how late the checkpoint is, and why.
//
// The page is embedded and loads nothing from elsewhere. It shows what this
// control node hears, and needs no quorum, since it is wanted most when there
// is none. Its size does not depend on the number of ranges.
package web

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"path"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	readInterval = time.Second / readingsPerSample
	overviewLife = 500 * time.Millisecond
	maxCells     = 2000
)

//go:embed assets
var assets embed.FS

// A Reading is the cluster at one moment.
type Reading struct {
	// Status has no Oracle if there is none, and then its Now is an estimate.
	*adminapi.Status
	// Waiting is what this control node waits for, if it has no quorum.
	Waiting string
	// Oldest is the keys that are least resolved.
	Oldest frontier.Status
	// Unled is a range that only its followers have reported, if there is one.
	Unled *pb.RangeName
	// Keyspace tiles the keys, if that was asked for.
	Keyspace []frontier.Stretch
	// Watermarks has each store's latest, and CaptureAges how long ago each
	// capture node last reported, by address.
	Watermarks  map[uint64]Watermark
	CaptureAges map[string]time.Duration
}

// A Watermark is a store's, and how long ago it arrived.
type Watermark struct {
	TS  timestamp.TS
	Age time.Duration
}

// A Source reads the cluster, with at most the given number of stretches in
// its Keyspace. That visits every range, so it is 0 unless someone is looking.
type Source func(ctx context.Context, stretches int) Reading

// A Page serves the web page of one control node.
type Page struct {
	source Source

	asks chan ask // Answered by Run.
}

// An ask is one viewer's request for the overview.
type ask struct {
	mayReadKeys bool
	reply       chan *overview
}

// New adds the page's routes to mux.
func New(mux *httpapi.Mux, source Source) *Page {
	p := &Page{source: source, asks: make(chan ask)}
	mux.Route("GET /{$}", func(w http.ResponseWriter, r *http.Request) error { return serveAsset(w, r, "index.html") })
	mux.Route("GET /assets/{file}", func(w http.ResponseWriter, r *http.Request) error { return serveAsset(w, r, r.PathValue("file")) })
	mux.Route("GET /overview", p.serveOverview)
	return p
}

// Run keeps the history, whether or not anyone is looking, until ctx ends.
func (p *Page) Run(ctx context.Context) {
	tick := time.NewTicker(readInterval)
	defer tick.Stop()
	var h history
	// Viewers who may read keys share one overview, and those who may not share another.
	latest, latestAt := map[bool]*overview{}, map[bool]time.Time{}
	for {
		select {
		case <-tick.C:
			h.add(p.source(ctx, 0))
		case a := <-p.asks:
			// However many pages are open, they share a few readings a second.
			if time.Since(latestAt[a.mayReadKeys]) > overviewLife {
				r := p.source(ctx, maxCells)
				if !a.mayReadKeys {
					r.WithholdKeys()
				}
				latest[a.mayReadKeys], latestAt[a.mayReadKeys] = h.overview(r), time.Now()
			}
			a.reply <- latest[a.mayReadKeys]
		case <-ctx.Done():
			return
		}
	}
}

func (p *Page) serveOverview(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.Query(r).Err(); err != nil {
		return err
	}
	reply := make(chan *overview, 1)
	select {
	case p.asks <- ask{node.Caller(r.Context()).MayReadAnyKey(), reply}:
	case <-r.Context().Done():
		return r.Context().Err()
	}
	httpapi.WriteJSON(w, <-reply)
	return nil
}

func serveAsset(w http.ResponseWriter, r *http.Request, name string) error {
	file := "assets/" + name
	if _, err := fs.Stat(assets, file); err != nil || path.Base(name) != name {
		return httpapi.NotFound("the page has no file %q", name)
	}
	w.Header().Set("Referrer-Policy", "same-origin") // Without certificates, a node knows its page's requests by that.
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	http.ServeFileFS(w, r, assets, file)
	return nil
}

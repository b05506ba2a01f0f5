package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/permits"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxPermitTime is the longest that a permit may keep a store's ranges at two replicas.
const maxPermitTime = 24 * time.Hour

// A selection names nodes by address, stores by id too, all the stores of a rack, and all the nodes of a zone.
// With both, it is the rack of that name in that zone.
type selection struct {
	names      []string
	rack, zone string
}

func readSelection(p *httpapi.Params) (sel selection, holder string) {
	sel.names = p.Strings("nodes")
	sel.rack, _ = p.String("rack")
	sel.zone, _ = p.String("zone")
	if len(sel.names) == 0 && sel.rack+sel.zone == "" {
		p.Fail(`give "nodes", each an address or a store's id, or "rack" or "zone"`)
	}
	if holder, _ = p.String("holder"); len(holder) > maxNameBytes {
		p.Fail(`"holder" must be at most %d bytes long`, maxNameBytes)
	}
	return sel, holder
}

// among returns the selected nodes, or an error if a name fits none.
func (sel selection) among(all []permits.Node) ([]permits.Node, error) {
	named := func(n permits.Node, name string) bool {
		return name == n.Address || n.Store != 0 && name == strconv.FormatUint(n.Store, 10)
	}
	inPlace := func(n permits.Node) bool {
		return sel.rack+sel.zone != "" && n.Rack == cmp.Or(sel.rack, n.Rack) && n.Zone == cmp.Or(sel.zone, n.Zone)
	}
	for _, name := range sel.names {
		if !slices.ContainsFunc(all, func(n permits.Node) bool { return named(n, name) }) {
			return nil, httpapi.NotFound("there is no node %q: give its advertised address or a store's id, as `rangefeed status --all` lists them", name)
		}
	}
	if sel.zone != "" && !slices.ContainsFunc(all, func(n permits.Node) bool { return n.Zone == sel.zone }) {
		return nil, errNoZone(sel.zone)
	}
	if sel.rack != "" && !slices.ContainsFunc(all, inPlace) {
		return nil, httpapi.NotFound("no store is in rack %q: `rangefeed status --all` lists the racks", sel.rack)
	}
	return slices.DeleteFunc(slices.Clone(all), func(n permits.Node) bool {
		return !inPlace(n) && !slices.ContainsFunc(sel.names, func(name string) bool { return named(n, name) })
	}), nil
}

func (s *server) postPermits(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	sel, holder := readSelection(p)
	seconds, given := p.Uint("seconds")
	if !given {
		seconds = uint64(adminapi.DefaultPermitTime.Seconds())
	} else if seconds > uint64(maxPermitTime.Seconds()) {
		p.Fail(`"seconds" must be at most %.0f, which is a day: drain a store that will be down for longer`, maxPermitTime.Seconds())
	}
	if err := p.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), outcomeWait)
	defer cancel()
	for holder = cmp.Or(holder, rand.Text()); ; {
		granted, err := s.grantPermits(ctx, sel, holder, time.Duration(seconds)*time.Second)
		if errors.Is(err, permits.ErrOvertaken) {
			continue
		}
		if peer := s.betterKnownPeer(); err != nil && peer != "" {
			return httpapi.Unavailable("some nodes have never reported to this control node, so ask the one at %s; this one says: %v", peer, err)
		}
		return answer(w, adminapi.Permits{Permits: describePermits(granted)}, err)
	}
}

func (s *server) grantPermits(ctx context.Context, sel selection, holder string, repairAfter time.Duration) (granted []*pb.Permit, err error) {
	now, err := s.now(ctx)
	if err != nil {
		return nil, err
	}
	lead := now.Time().Sub(s.quorum.Now())
	survey, err := s.survey(ctx)
	if err != nil {
		return nil, err
	}
	survey.Oracle, _ = s.oracle.Holder()
	survey.Lead = lead
	nodes, err := sel.among(survey.Nodes)
	if err != nil {
		return nil, err
	}
	if survey.Ranges, err = s.rangesOn(nodes); err != nil {
		return nil, err
	}
	terms := &pb.Permit{Holder: holder, Granted: now.Time().UnixMilli(), RepairAt: now.Add(repairAfter).Time().UnixMilli()}
	err = s.permits.Update(ctx, func(r *pb.PermitsRecord) error {
		err := permits.Grant(r, survey, nodes, terms)
		if err != nil && !errors.Is(err, permits.ErrOvertaken) {
			return httpapi.Conflict("%v", err)
		}
		return err
	})
	return slices.DeleteFunc(slices.Clone(s.permits.Local().Permits), func(p *pb.Permit) bool { return !isFor(p, nodes) }), err
}

func isFor(p *pb.Permit, nodes []permits.Node) bool {
	return slices.ContainsFunc(nodes, func(n permits.Node) bool { return n.Has(p) })
}

// rangesOn returns the ranges that have a replica on some nodes. It fails unless control knows the range of every key.
func (s *server) rangesOn(nodes []permits.Node) (ranges []*pb.Range, err error) {
	stores := map[uint64]bool{}
	for _, n := range nodes {
		if n.Role == permits.Store {
			stores[n.Store] = true
		}
	}
	if len(stores) == 0 || s.roster.Local().FirstRange == nil {
		return nil, nil
	}
	s.live.Directory(func(d *directory.Directory) {
		if d.Holes() > 0 {
			err = httpapi.Conflict("some keys have no known leader, so control cannot tell which stores they need: see `rangefeed status`")
		}
		for r := range d.Overlapping(span.Span{}) {
			if slices.ContainsFunc(r.Replicas(), func(id uint64) bool { return stores[pb.StoreOf(id)] }) {
				ranges = append(ranges, r.Range)
			}
		}
	})
	return ranges, err
}

func (s *server) postReleasePermits(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	sel, holder := readSelection(p)
	if err := p.Err(); err != nil {
		return err
	}
	if err := s.serving(); err != nil {
		return answer(w, nil, err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
	defer cancel()
	return answer(w, struct{}{}, s.permits.Update(ctx, func(r *pb.PermitsRecord) error {
		known := s.listNodes()
		for _, p := range r.Permits { // Control may have forgotten a node that never came back.
			known = append(known, permits.Node{Role: p.Role, Address: p.Address, Store: p.Store})
		}
		nodes, err := sel.among(known)
		r.Permits = slices.DeleteFunc(r.Permits, func(p *pb.Permit) bool { return isFor(p, nodes) && (holder == "" || p.Holder == holder) })
		return err
	}))
}

// endPermits is a duty. It asks the nodes only once one that has a permit seems to be back.
func (s *server) endPermits(ctx context.Context) error {
	held := s.permits.Local()
	if len(held.Permits) == 0 || !(&permits.Survey{Before: held, Nodes: s.listNodes()}).AnyEnded() {
		return nil
	}
	survey, err := s.survey(ctx)
	if err != nil {
		return err
	}
	return s.permits.Update(ctx, func(r *pb.PermitsRecord) error {
		permits.End(r, survey)
		return nil
	})
}

// storesWithPermits returns the stores as placement is to see them.
func (s *server) storesWithPermits() []placement.Store {
	stores := s.live.Stores(s.roster.Local())
	_, mark := s.oracle.Bounds()
	for _, p := range s.permits.Local().Permits {
		if p.Role == permits.Store && p.Store <= uint64(len(stores)) {
			stores[p.Store-1].Permitted, stores[p.Store-1].RepairWaits = true, mark.Time().UnixMilli() < p.RepairAt
		}
	}
	return stores
}

// storePermitted implements [mover.Config.Permitted].
func (s *server) storePermitted(store uint64) bool {
	return slices.ContainsFunc(s.permits.Local().Permits, func(p *pb.Permit) bool { return p.Role == permits.Store && p.Store == store })
}

func describePermits(held []*pb.Permit) []adminapi.Permit {
	shown := []adminapi.Permit{}
	for _, p := range held {
		line := adminapi.Permit{Role: p.Role, Address: p.Address, Store: p.Store, Holder: p.Holder, Granted: time.UnixMilli(p.Granted).UTC()}
		if p.Role == permits.Store {
			line.RepairAt = time.UnixMilli(p.RepairAt).UTC()
		}
		shown = append(shown, line)
	}
	return shown
}

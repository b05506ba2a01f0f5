package control

import (
	"context"
	"net/http"
	"slices"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file keeps the operators' standing orders to placement.

// leastRepairRate keeps a forgotten unit from stopping repair for years.
const leastRepairRate = 1 << 10

// An order changes the record, or says why it may not.
type order func(*pb.PlacementOrders) error

// postOrder returns the handler that records the order which read finds in a request.
func (s *server) postOrder(read func(*httpapi.Params) order) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		p := httpapi.Body(w, r, maxBodyBytes)
		change := read(p)
		if err := p.Err(); err != nil {
			return err
		}
		if err := s.serving(); err != nil {
			return answer(w, nil, err)
		}
		if s.clusterVersion() < version.Fourth { // An oracle of the release before would ignore it.
			return httpapi.Conflict("this needs cluster version %d: run `rangefeed upgrade finalize` first", version.Fourth)
		}
		ctx, cancel := context.WithTimeout(r.Context(), quorumWait)
		defer cancel()
		return answer(w, struct{}{}, s.orders.Update(ctx, change))
	}
}

func readPace(p *httpapi.Params) order {
	p.Require("paused")
	paused := p.Bool("paused")
	rate, given := p.Uint("bytes_per_second")
	if given && rate < leastRepairRate {
		p.Fail(`"bytes_per_second" must be at least %d: to stop repair, pause it`, leastRepairRate)
	}
	return func(o *pb.PlacementOrders) error {
		o.Paused, o.BytesPerSecond = paused, rate
		return nil
	}
}

func (s *server) readWithoutZone(p *httpapi.Params) order {
	p.Require("zone")
	zone, _ := p.String("zone")
	end := p.Bool("end")
	return func(o *pb.PlacementOrders) error {
		down, _ := placement.DownZones(s.live.Stores(s.roster.Local()))
		switch {
		case slices.Contains(o.WithoutZones, zone):
		case !s.hasStoresIn(zone):
			return errNoZone(zone)
		case !end && !slices.Contains(down, zone):
			return httpapi.Conflict("zone %q is not down: to empty stores that are up, drain them", zone)
		}
		o.WithoutZones = listIf(!end, o.WithoutZones, zone)
		return nil
	}
}

func (s *server) readEvacuate(p *httpapi.Params) order {
	id, end := storeParam(p, "store"), p.Bool("end")
	zone, _ := p.String("zone")
	if (id == 0) == (zone == "") {
		p.Fail(`give either "store" or "zone"`)
	}
	return func(o *pb.PlacementOrders) error {
		switch store := roster.Find(s.roster.Local(), id); {
		case zone != "" && !s.hasStoresIn(zone) && !slices.Contains(o.EvacuatedZones, zone):
			return errNoZone(zone)
		case zone != "":
			o.EvacuatedZones = listIf(!end, o.EvacuatedZones, zone)
		case store == nil || store.Gone():
			return httpapi.Conflict("there is no store %d", id)
		case end && slices.Contains(o.EvacuatedZones, store.Zone):
			return httpapi.Conflict("store %d is evacuated with all of zone %q: end that instead", id, store.Zone)
		default:
			o.EvacuatedStores = listIf(!end, o.EvacuatedStores, id)
		}
		return nil
	}
}

func (s *server) hasStoresIn(zone string) bool {
	return zone != "" && slices.ContainsFunc(s.roster.Local().Stores, func(e *pb.RosterRecord_Entry) bool { return e.Info.Zone == zone })
}

// listIf returns the list with the item in it once, or not at all.
func listIf[T comparable](listed bool, list []T, item T) []T {
	if list = slices.DeleteFunc(list, func(other T) bool { return other == item }); listed {
		return append(list, item)
	}
	return list
}

// endSpentOrders is a duty. Leave to repair without a zone is for one outage, and not for the next.
func (s *server) endSpentOrders(ctx context.Context) error {
	orders := s.orders.Local()
	if len(orders.WithoutZones)+len(orders.EvacuatedStores) == 0 {
		return nil
	}
	stores := s.live.Stores(s.roster.Local())
	down, _ := placement.DownZones(stores)
	back := func(zone string) bool {
		return slices.Contains(orders.WithoutZones, zone) && !slices.Contains(down, zone)
	}
	gone := func(id uint64) bool { return id <= uint64(len(stores)) && stores[id-1].Gone() }
	if !slices.ContainsFunc(orders.WithoutZones, back) && !slices.ContainsFunc(orders.EvacuatedStores, gone) {
		return nil
	}
	return s.orders.Update(ctx, func(o *pb.PlacementOrders) error {
		o.WithoutZones, o.EvacuatedStores = slices.DeleteFunc(o.WithoutZones, back), slices.DeleteFunc(o.EvacuatedStores, gone)
		return nil
	})
}

func describeOrders(o *pb.PlacementOrders) *adminapi.Repair {
	if !o.Paused && o.BytesPerSecond == 0 && len(o.WithoutZones) == 0 {
		return nil
	}
	return &adminapi.Repair{Paused: o.Paused, BytesPerSecond: o.BytesPerSecond, WithoutZones: o.WithoutZones}
}

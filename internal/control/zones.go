package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/permits"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func errNoZone(name string) error {
	return httpapi.NotFound("no node is in zone %q: `rangefeed status` lists the zones", name)
}

// recordZones is a duty. It makes up for the zones that stores gave while control ran a release which ignored them.
func (s *server) recordZones(ctx context.Context) error {
	missing := map[uint64]string{}
	for _, e := range s.roster.Local().Stores {
		if zone := s.live.Stats(e.Info.Id).GetZone(); e.Info.Zone == "" && zone != "" && len(zone) <= maxNameBytes {
			missing[e.Info.Id] = zone
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		for _, id := range slices.Sorted(maps.Keys(missing)) {
			roster.AddZone(r, id, missing[id])
		}
		return nil
	})
}

// peerInBetterZone returns a peer that could take the oracle's place, if this node has that, and its zone is to lead nothing.
// Every commit waits for the oracle, so it would be of little use to move only the stores' leaders.
func (s *server) peerInBetterZone() string {
	if !s.oracle.Active() || !s.shunned(s.node.Zone) {
		return ""
	}
	for _, shown := range s.quorum.Shown() {
		if s.fitToLead(shown) {
			return shown.Peer
		}
	}
	return ""
}

func (s *server) shunned(zone string) bool {
	return zone != "" && placement.Shunned(zone, s.live.Stores(s.roster.Local()), s.orders.Local())
}

// fitToLead reports whether a peer would have no reason to give the oracle's place back.
func (s *server) fitToLead(peer quorum.Shown) bool {
	hearsAsMuch := placement.Hearing{Stores: peer.Stores, Captures: peer.Captures}.Compare(s.hearing()) >= 0
	return hearsAsMuch && !peer.SlowDisk && !s.shunned(s.quorum.ZoneOf(peer.Address))
}

// heardControls describes the control nodes that this one has heard, without asking them.
func (s *server) heardControls() (controls []adminapi.Control) {
	for _, address := range s.quorum.Addresses() {
		controls = append(controls, adminapi.Control{Address: address, Zone: s.quorum.ZoneOf(address), Up: s.quorum.Up(address)})
	}
	return controls
}

// describeZones adds the zones to a status that has its stores and capture nodes. A node without a zone may be in any.
func (s *server) describeZones(status *adminapi.Status, controls []adminapi.Control) {
	names := map[string]bool{}
	for _, store := range status.Stores {
		names[store.Zone] = true
	}
	for _, c := range controls {
		names[c.Zone] = true
	}
	for _, c := range status.Captures {
		names[c.Zone] = names[c.Zone] || c.Up
	}
	if maps.DeleteFunc(names, func(name string, inUse bool) bool { return name == "" || !inUse }); len(names) == 0 {
		return
	}
	stores := s.live.Stores(s.roster.Local())
	for _, store := range stores {
		if store.State == pb.StoreInfo_STATE_ACTIVE && store.Zone == "" {
			status.Unzoned = append(status.Unzoned, store.Id)
		}
	}
	down, _ := placement.DownZones(stores)
	awaited, nodes := placement.AwaitedZones(stores, s.orders.Local()), s.reportedNodes()
	fit := slices.Clone(status.Captures)
	for i, c := range fit {
		fit[i].Up = slices.ContainsFunc(nodes, func(n permits.Node) bool { return n.Role == permits.Capture && n.Address == c.Address && n.Unfit == "" })
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		zone := adminapi.Zone{Name: name, Down: slices.Contains(down, name), Awaited: slices.Contains(awaited, name)}
		for _, store := range status.Stores {
			if store.Zone == name {
				if zone.Stores, zone.Leaders, zone.ToCopy = zone.Stores+1, zone.Leaders+store.Leaders, zone.ToCopy+store.ToCopy; store.Up {
					zone.StoresUp++
				}
			}
		}
		risks := []string{s.riskToRanges(name, nodes), riskToControl(name, controls, s.quorum.Size()), riskToFeed(name, fit)}
		zone.Risks = slices.DeleteFunc(risks, func(risk string) bool { return risk == "" })
		zone.LossSurvived = len(zone.Risks) == 0
		status.Zones = append(status.Zones, zone)
	}
}

// outside reports whether a node's zone is known to be another than the one that is lost.
func outside(zone, lost string) bool { return zone != "" && zone != lost }

// riskToRanges does not count on a store that is unfit for any of its replicas, since control does not know for which.
func (s *server) riskToRanges(lost string, nodes []permits.Node) (risk string) {
	stays, hasRoom, example := map[uint64]bool{}, map[uint64]bool{}, ""
	for _, n := range nodes {
		if n.Role == permits.Store && outside(n.Zone, lost) {
			stays[n.Store], hasRoom[n.Store] = n.Unfit == "", n.Unfit == "" && !n.Full
			if why, _, _ := strings.Cut(n.Unfit, ":"); why != "" && example == "" {
				example = fmt.Sprintf(" (store %d %s)", n.Store, why)
			}
		}
	}
	s.live.Directory(func(d *directory.Directory) {
		lacking := func(has map[uint64]bool) int {
			return d.CountVoters(func(a, b uint64) bool { return !has[a] && !has[b] })
		}
		if n := lacking(stays); n > 0 {
			risk = fmt.Sprintf("up to %d ranges have no quorum in other zones that is up and has caught up%s", n, example)
		} else if n := lacking(hasRoom); n > 0 {
			risk = fmt.Sprintf("%d ranges would refuse new values, because stores in other zones are full", n)
		} else if d.Holes() > 0 || d.Len() == 0 {
			risk = "the replicas of some keys are not known"
		}
	})
	return risk
}

func riskToControl(lost string, controls []adminapi.Control, size int) string {
	left, unzoned := 0, 0
	for _, c := range controls {
		if c.Up && outside(c.Zone, lost) {
			left++
		} else if c.Up && c.Zone == "" {
			unzoned++
		}
	}
	if 2*left > size {
		return ""
	}
	if 2*(left+unzoned) > size {
		return fmt.Sprintf("%d of %d control nodes have no --zone, and may be in this one", unzoned, size)
	}
	return fmt.Sprintf("only %d of %d control nodes are up in other zones", left, size)
}

// riskToFeed takes the capture nodes that are fit as those that are up. It finds no risk in a cluster that has no capture node.
func riskToFeed(lost string, captures []adminapi.Capture) string {
	wholeWithout := func(zones ...string) bool {
		_, whole := adminapi.MissingShards(slices.DeleteFunc(slices.Clone(captures), func(c adminapi.Capture) bool { return slices.Contains(zones, c.Zone) }))
		return whole
	}
	if len(captures) == 0 || wholeWithout(lost, "") {
		return ""
	}
	if wholeWithout(lost) {
		return "some capture nodes have no --zone, and may be in this one"
	}
	return "some keys have no capture node in another zone that is up and keeps pace"
}

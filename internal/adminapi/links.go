package adminapi

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Status lists at most maxLinks, a sentence names shownLinks of them, and an end names up to shownStores.
const maxLinks, shownLinks, shownStores = 64, 4, 8

// A Link is broken: both of its ends are running, and for some seconds one has not heard the other.
type Link struct {
	// Between names the ends as a person reads them, such as "rack r1", "store 4 in rack r2" or "capture node 10.0.0.9:7500".
	Between [2]string `json:"between"`
}

// An End is one node of a broken link: a store, or else a node with a Name.
type End struct {
	Store uint64
	Name  string
}

// GroupLinks sums up pairs of nodes that are out of touch. The stores of one rack make one end, so
// that a cut between two racks is one link, and not one for each pair of their stores.
func GroupLinks(stores []Store, pairs [][2]End) (links []Link) {
	rackOf, sizes := map[uint64]string{}, map[string]int{}
	for _, s := range stores {
		rackOf[s.ID] = s.Rack
		sizes[s.Rack]++
	}
	type side struct{ name, rack string }
	sideOf := func(e End) side {
		if e.Name == "" && rackOf[e.Store] == "" {
			e.Name = fmt.Sprint("store ", e.Store)
		}
		return side{e.Name, rackOf[e.Store]}
	}
	groups := map[[2]side][2]map[uint64]bool{}
	for _, pair := range pairs {
		a, b := sideOf(pair[0]), sideOf(pair[1])
		if pair[0].Name == "" && cmp.Or(cmp.Compare(a.rack, b.rack), cmp.Compare(pair[0].Store, pair[1].Store)) > 0 {
			a, b, pair = b, a, [2]End{pair[1], pair[0]}
		}
		key := [2]side{a, b}
		if groups[key][0] == nil {
			groups[key] = [2]map[uint64]bool{{}, {}}
		}
		groups[key][0][pair[0].Store], groups[key][1][pair[1].Store] = true, true
	}
	for sides, members := range groups {
		var link Link
		for i, s := range sides {
			link.Between[i] = cmp.Or(s.name, describeStores(slices.Sorted(maps.Keys(members[i])), s.rack, sizes[s.rack]))
		}
		links = append(links, link)
	}
	slices.SortFunc(links, func(a, b Link) int { return slices.Compare(a.Between[:], b.Between[:]) })
	return links[:min(len(links), maxLinks)]
}

func describeStores(ids []uint64, rack string, rackSize int) string {
	switch {
	case len(ids) == 1:
		return fmt.Sprintf("store %d in rack %s", ids[0], rack)
	case len(ids) == rackSize:
		return "rack " + rack
	case len(ids) > shownStores:
		return fmt.Sprintf("%d stores in rack %s", len(ids), rack)
	}
	return fmt.Sprintf("stores %v in rack %s", ids, rack)
}

// DescribeLinks names the first few broken links, as in "between rack r1 and rack r2". It returns "" if there are none.
func (s *Status) DescribeLinks() string {
	var parts []string
	for _, l := range s.BrokenLinks[:min(len(s.BrokenLinks), shownLinks)] {
		parts = append(parts, "between "+l.Between[0]+" and "+l.Between[1])
	}
	if more := len(s.BrokenLinks) - shownLinks; more > 0 {
		parts = append(parts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(parts, "; ")
}

// CutOff returns the stores that the answering control node does not hear, though other nodes do.
// It cannot see what they lead, so its counts of ranges look worse than they are.
func (s *Status) CutOff() (ids []uint64) {
	for _, store := range s.Stores {
		if store.CutOff {
			ids = append(ids, store.ID)
		}
	}
	return ids
}

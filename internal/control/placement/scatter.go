package placement

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A hot run of keys must not land on one copyset. A scatter therefore makes
// minChunks even on a few stores. Among manyStores, where three stores are a small
// part of the whole, it also keeps each chunk to maxChunkRanges.
const (
	minChunks      = 256
	manyStores     = 16
	maxChunkRanges = 4
)

// A Cut is a range and the pieces that it is to be split into.
type Cut struct {
	Range *directory.Range
	// Starts ascend, from the range's own start.
	Starts [][]byte
}

// A Chunk is a run of pieces that go to one copyset. It moves there as one range
// and is split afterwards, since a split makes replicas far more cheaply than a move.
type Chunk struct {
	Starts [][]byte
	// Voters is zero if there is nowhere to go.
	Voters directory.Copyset
	// Leaders has a store for each start.
	Leaders []uint64
}

// Scatter returns each cut's chunks, placed so that the stores end up even.
func (p *Planner) Scatter(cuts []Cut) [][]Chunk {
	s := scattering{replicas: make([]int, len(p.stores)), leaders: make([]int, len(p.stores)), uses: map[directory.Copyset]int{}}
	s.copysets = p.lightest()
	fit, total, pieces := 0, 0, 0
	for id := range p.stores {
		s.replicas[id], s.leaders[id] = p.stores[id].replicas, p.stores[id].leaders
	}
	for _, cut := range cuts {
		pieces += len(cut.Starts)
		for _, voter := range cut.Range.Voters {
			s.replicas[p.at(pb.StoreOf(voter)).GetId()]--
		}
		s.leaders[p.at(cut.Range.Leader).GetId()]--
	}
	for id := range p.stores {
		if p.stores[id].roomy() {
			fit, total = fit+1, total+s.replicas[id]
		}
	}
	s.share = (total + directory.Replicas*pieces + fit - 1) / max(fit, 1)
	wanted := minChunks
	if fit >= manyStores {
		wanted = max(wanted, pieces/maxChunkRanges)
	}
	if !p.plan.complete {
		wanted = max(wanted, len(s.copysets))
		s.reuseCost = directory.Replicas * (pieces/wanted + 1)
	}

	all := make([][]Chunk, len(cuts))
	for i, cut := range cuts {
		n := min(len(cut.Starts), max(1, len(cut.Starts)*wanted/pieces))
		for j := range n {
			all[i] = append(all[i], Chunk{Starts: cut.Starts[j*len(cut.Starts)/n : (j+1)*len(cut.Starts)/n]})
		}
		// A range stays if there is room. Those that stay are counted first, so
		// that scattering what is already even moves nothing.
		c, _ := cut.Range.Copyset()
		if first := &all[i][0]; p.plan.has[c] && p.fit(c) && max(s.replicas[c[0]], s.replicas[c[1]], s.replicas[c[2]])+len(first.Starts) <= s.share {
			s.put(first, c, cut.Range.Leader)
		}
	}
	for i, chunks := range all {
		for j := range chunks {
			if chunks[j].Leaders == nil {
				s.put(&chunks[j], s.emptiest(cuts[i].Range), cuts[i].Range.Leader)
			}
		}
	}
	return all
}

// A scattering is the loads that the stores will have.
type scattering struct {
	copysets          []directory.Copyset
	uses              map[directory.Copyset]int
	replicas, leaders []int // By store.
	share             int   // The replicas that a store should end with.
	// reuseCost counts against a copyset for each chunk that it has. Stores are in
	// about as many planned copysets each, so using each once is even, which taking
	// the emptiest alone would miss by a chunk or two.
	reuseCost int
}

// emptiest returns the least loaded copyset, then the least used, then the nearest.
func (s *scattering) emptiest(from *directory.Range) (best directory.Copyset) {
	var bestCost [3]int
	for i, c := range s.copysets {
		load := s.replicas[c[0]] + s.replicas[c[1]] + s.replicas[c[2]]
		if i > 0 && load > bestCost[0] {
			continue
		}
		cost := [3]int{load + s.reuseCost*s.uses[c], s.uses[c]}
		for _, id := range c {
			if !from.VoterOn(id) {
				cost[2]++
			}
		}
		if i == 0 || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = c, cost
		}
	}
	return best
}

func (s *scattering) put(chunk *Chunk, c directory.Copyset, leaderNow uint64) {
	chunk.Voters = c
	s.uses[c]++
	for _, id := range c {
		s.replicas[id] += len(chunk.Starts)
	}
	for range chunk.Starts {
		leader := c[0]
		for _, id := range c[1:] {
			if s.leaders[id] < s.leaders[leader] || s.leaders[id] == s.leaders[leader] && id == leaderNow {
				leader = id
			}
		}
		if len(chunk.Starts) == 1 && c.Has(leaderNow) && s.leaders[leaderNow] < s.share/directory.Replicas {
			leader = leaderNow
		}
		s.leaders[leader]++
		chunk.Leaders = append(chunk.Leaders, leader)
	}
}

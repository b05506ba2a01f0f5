package web

import (
	"cmp"
	"slices"
)

// maxStrains of each kind are listed.
const maxStrains = 5

// A strain is a store that refuses requests, or its hot key or range.
type strain struct {
	Store     uint64 `json:"store"`
	Address   string `json:"address"`
	PerSecond uint64 `json:"per_second"`
	What      string `json:"what"` // The reason, or the key. A key that is withheld is empty.
	Range     uint64 `json:"range,omitempty"`
}

// strains are the worst of one kind, and the number of those left out.
type strains struct {
	Worst []strain `json:"worst"`
	More  int      `json:"more"`
}

func (r Reading) strains() (refusing, hotKeys strains) {
	refusals, keys := []strain{}, []strain{}
	for _, s := range r.Stores {
		if s.Refusals != nil {
			refusals = append(refusals, strain{Store: s.ID, Address: s.Address, PerSecond: s.Refusals.PerSecond, What: s.Refusals.Why()})
		}
		if k := s.HotKey; k != nil {
			line := strain{Store: s.ID, Address: s.Address, PerSecond: k.ConflictsPerSecond, Range: k.Range}
			if k.Key != nil {
				line.What = showKey(k.Key)
			}
			keys = append(keys, line)
		}
	}
	return worstOf(refusals), worstOf(keys)
}

func (r Reading) hotRanges() strains {
	ranges := []strain{}
	for _, s := range r.Stores {
		if h := s.HotRange; h != nil {
			ranges = append(ranges, strain{Store: s.ID, Address: s.Address, PerSecond: uint64(h.RequestsPerSecond), What: h.Why(), Range: h.Range})
		}
	}
	return worstOf(ranges)
}

func worstOf(all []strain) strains {
	slices.SortStableFunc(all, func(a, b strain) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	shown := min(len(all), maxStrains)
	return strains{all[:shown], len(all) - shown}
}

package adminapi

import (
	"fmt"
	"maps"
	"slices"
)

const maxMissingShards = 64

// MissingShards returns Status.MissingShards for some capture nodes, and whether those of one N have all keys between them.
func MissingShards(captures []Capture) (missing []string, whole bool) {
	up := map[int]map[int]bool{}
	for _, c := range captures {
		var i, n int
		if _, err := fmt.Sscanf(c.Shard, "%d/%d", &i, &n); err == nil && c.Up && i < n {
			if up[n] == nil {
				up[n] = map[int]bool{}
			}
			up[n][i] = true
		}
	}
	for _, n := range slices.Sorted(maps.Keys(up)) {
		whole = whole || len(up[n]) == n
		for i := 0; i < n && len(missing) < maxMissingShards; i++ {
			if !up[n][i] {
				missing = append(missing, fmt.Sprintf("%d/%d", i, n))
			}
		}
	}
	return missing, whole
}

package sink

import (
	"math"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A Coverage says that a partition reads the changes of a prefix after Since, and up to Until.
type Coverage struct {
	Prefix Escaped          `json:"prefix"`
	Since  client.Timestamp `json:"since"`
	Until  client.Timestamp `json:"until"`
}

// Coverages returns all that p has read. That includes a table which set lacks, because another partition has dropped it.
func (p Progress) Coverages(set *tables.Set) []Coverage {
	all := slices.Clone(p.Retired)
	for table, since := range p.Since {
		if i := slices.IndexFunc(set.Tables, func(t *tables.Table) bool { return t.Name == table }); i >= 0 {
			all = append(all, Coverage{Escaped(set.Tables[i].Prefix), since, math.MaxUint64})
		} else {
			all = append(all, p.retiring(table)...)
		}
	}
	return all
}

// retiring returns what p has read for some tables that are being dropped.
func (p Progress) retiring(dropped ...string) (read []Coverage) {
	for _, table := range dropped {
		// The format that did not record prefixes had no filters.
		if prefix, recorded := p.Prefixes[table]; recorded && p.Since[table] < p.Checkpoint {
			read = append(read, Coverage{prefix, p.Since[table], p.Checkpoint})
		}
	}
	return read
}

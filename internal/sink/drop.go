package sink

import (
	"maps"
	"slices"
)

// A table may be dropped until some partition has answered for a record of it. With Needs.CommitsAlone, one that is still running can do so just
// after another has stored the drop. The drop then stands, or no file would suit both. So it is judged once the progress of all has been read.

// isDroppable reports whether no period has counted a change of a table.
func (p Progress) isDroppable(table string) bool {
	return p.Unanswered(table) || slices.Contains(p.Blank, table) || slices.Contains(p.Empty, table)
}

func (r *runner) judgesDropsTogether() bool {
	return r.needs.CommitsAlone && r.cfg.Keys.Partition.Of > 1
}

// checkDrops makes the check that checkSettings has then left out.
func (r *runner) checkDrops() error {
	if !r.judgesDropsTogether() || r.adopted {
		return nil
	}
	all := append(slices.Collect(maps.Values(r.family.found)), r.family.own)
	for _, stored := range all {
		err := r.schema.checkEdit(stored.Schema, func(table string) bool {
			return !slices.Contains(r.cfg.Drop, table) || stored.isDroppable(table) ||
				slices.ContainsFunc(all, func(p Progress) bool { return slices.Contains(p.Dropped, table) })
		})
		if err != nil {
			return Fatal(err)
		}
	}
	return nil
}

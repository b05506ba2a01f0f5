package iceberg

import "time"

// A change is one request to update a table. It fails with a conflict if the table has had another snapshot since it was loaded.
type change struct {
	from         *metadata
	updates      []any
	requirements []object
	// These are the last snapshot's.
	sequence uint64
	timeMs   int64
}

func newChange(from *metadata) *change {
	c := &change{from: from, sequence: from.LastSequence, timeMs: from.LastUpdatedMs}
	c.requirements = []object{{"type": "assert-table-uuid", "uuid": from.UUID}}
	c.requireRef(mainBranch)
	return c
}

// requireRef has the change fail if a ref has been made, moved or dropped.
func (c *change) requireRef(name string) {
	var id any
	if r, exists := c.from.Refs[name]; exists {
		id = r.Snapshot
	} else if s := c.from.current(); s != nil && name == mainBranch {
		id = s.ID
	}
	c.requirements = append(c.requirements, object{"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": id})
}

// nextPlace returns a sequence number of at least some value, and a time, for the snapshot that is added next.
func (c *change) nextPlace(least uint64) (sequence uint64, timeMs int64) {
	c.sequence, c.timeMs = max(least, c.sequence+1), max(time.Now().UnixMilli(), c.timeMs+1)
	return c.sequence, c.timeMs
}

func (c *change) add(update any) *change {
	c.updates = append(c.updates, update)
	return c
}

func (c *change) addSnapshot(s snapshot) { c.add(object{"action": "add-snapshot", "snapshot": s}) }

// removeSnapshot takes only one, as do the catalogs that are built on Iceberg 1.8.
func (c *change) removeSnapshot(id int64) {
	c.add(object{"action": "remove-snapshots", "snapshot-ids": []int64{id}})
}

func (c *change) setRef(name string, to ref) {
	c.add(struct {
		Action string `json:"action"`
		Name   string `json:"ref-name"`
		ref
	}{"set-snapshot-ref", name, to})
}

func (c *change) setProperty(name, value string) *change {
	return c.add(object{"action": "set-properties", "updates": object{name: value}})
}

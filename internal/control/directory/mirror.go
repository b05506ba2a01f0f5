package directory

// A mirror is a second Directory, which follows the first by its Changes. A reader that takes long works on a mirror,
// since a lock that it held on the first would keep out the next report, and behind that report every look-up.

// Changes is what a mirror lacks.
type Changes struct {
	whole   bool // The mirror starts again from nothing.
	ranges  []Range
	removed []uint64
}

// noteChange gives up once the list would cost more than a whole copy, so a mirror that is not used costs nothing.
func (d *Directory) noteChange(id uint64) {
	const slack = 1024
	if d.changed == nil {
		return
	}
	if d.changed[id] = struct{}{}; len(d.changed) > 2*d.Len()+slack {
		d.changed = nil
	}
}

// TakeChanges returns all that has changed since it was last called. A directory has one mirror at most.
// The call may run beside readers, but not beside itself.
func (d *Directory) TakeChanges() (c Changes) {
	if c.whole = d.changed == nil; c.whole {
		c.ranges = make([]Range, 0, d.Len())
		d.byStart.Ascend(func(k keyed) bool {
			c.ranges = append(c.ranges, *k.Range)
			return true
		})
	}
	for id := range d.changed {
		if r := d.byID[id]; r != nil {
			c.ranges = append(c.ranges, *r)
		} else {
			c.removed = append(c.removed, id)
		}
	}
	if c.whole || len(d.changed) > 0 {
		d.changed = map[uint64]struct{}{}
	}
	return c
}

// Mirror makes d equal to the directory whose changes it is given.
func (d *Directory) Mirror(c Changes) {
	if c.whole {
		*d = *New()
	}
	// All leave before any comes, since a new range may start where an old one did.
	for _, id := range c.removed {
		if r := d.byID[id]; r != nil {
			d.remove(r)
		}
	}
	for _, next := range c.ranges {
		if r := d.byID[next.Id]; r != nil && r.Range != next.Range {
			d.remove(r)
		}
	}
	for _, next := range c.ranges {
		if r := d.byID[next.Id]; r != nil {
			d.countLead(r, -1)
			next.slots = r.slots
			*r = next
			d.countLead(r, +1)
		} else {
			d.insert(new(next))
		}
	}
}

package tables

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// maxMisfitsShown is for each table, and for the keys that have none.
const maxMisfitsShown = 20

// A Check tries a Set on the store's rows. It looks for what would stop a sink,
// and for the mistakes that would not: a misspelt field is null in every row,
// and a misspelt pattern matches no key.
type Check struct {
	set    *Set
	tables []tally // By Position.
	strays tally
	row    []Value
	met    map[*rule]bool // Those whose field some row has.
}

type tally struct {
	rows, misfits int
	filtered      int // These are not among rows.
	shown         []string
	seen          []bool // Whether each column has had a value.
}

// NewCheck returns a Check that has seen no row.
func NewCheck(s *Set) *Check {
	c := &Check{set: s, met: map[*rule]bool{}}
	for _, t := range s.Tables {
		c.tables = append(c.tables, tally{seen: make([]bool, len(t.Columns))})
	}
	return c
}

// Add takes a row whose key begins with one of the Set's Prefixes.
func (c *Check) Add(key, value []byte) {
	t := c.set.Lookup(key)
	c.noteRules(t, key, value)
	if value = t.View(key, value); value == nil {
		c.tables[t.Position].filtered++
		return
	}
	var err error
	c.row, err = t.Row(c.row, key, value, false)
	misfit, _ := errors.AsType[*MisfitError](err)
	n := &c.tables[t.Position]
	if misfit != nil && misfit.Field == "key" {
		n = &c.strays
	}
	n.rows++
	for i := range n.seen {
		n.seen[i] = n.seen[i] || !c.row[i].Null
	}
	if misfit == nil {
		return
	}
	n.misfits++
	if n.misfits <= maxMisfitsShown {
		n.shown = append(n.shown, misfit.Error())
	}
}

// noteRules records which withheld fields a row has. A rule that is misspelt would let its field through.
func (c *Check) noteRules(t *Table, key, value []byte) {
	var note func(r *rule, raw []byte)
	note = func(r *rule, raw []byte) {
		c.met[r] = true
		eachChild(raw, func(name []byte, element int, inner []byte) {
			if element > 0 {
				note(r, inner)
			} else if member := r.members[string(name)]; member != nil {
				note(member, inner)
			}
		})
	}
	if t.Withholds() && t.Owns(key) && IsJSON(value) {
		note(&t.withheld.root, bytes.TrimSpace(value))
	}
}

// unmet returns the paths of the rules at and below r whose field no row has had.
func (c *Check) unmet(r *rule, path []step) (paths []string) {
	if r.action != "" && !c.met[r] {
		return []string{pathText(path)}
	}
	for _, name := range slices.Sorted(maps.Keys(r.members)) {
		paths = append(paths, c.unmet(r.members[name], append(path, step{name: name}))...)
	}
	return paths
}

// Report returns lines for a person, and whether all is well.
func (c *Check) Report() (lines []string, ok bool) {
	ok = c.strays.rows == 0
	for _, t := range c.set.Tables {
		n := c.tables[t.Position]
		ok = ok && n.rows > 0 && n.misfits == 0
		if t.Withholds() {
			for _, path := range c.unmet(&t.withheld.root, nil) {
				lines, ok = append(lines, fmt.Sprintf("%s: no row has %s; is it spelt as in the data?", t.Name, path)), false
			}
		}
		if t.Filters() {
			lines = append(lines, fmt.Sprintf("%s: where leaves out %d of %d rows", t.Name, n.filtered, n.filtered+n.rows))
		}
		if n.rows+n.filtered == 0 {
			lines = append(lines, t.Name+": no key in the store is one of this table's")
			continue
		}
		lines = append(append(lines, n.shown...), fmt.Sprintf("%s: %d of %d rows fit", t.Name, n.rows-n.misfits, n.rows))
		for i, column := range t.Columns {
			if !n.seen[i] {
				lines, ok = append(lines, fmt.Sprintf("%s.%s is null in every row; is %s spelt as in the data?", t.Name, column.Name, column.Source())), false
			}
		}
	}
	if c.strays.rows > 0 {
		lines = append(append(lines, c.strays.shown...), fmt.Sprintf("keys that fit no table: %d", c.strays.rows))
	}
	return lines, ok
}

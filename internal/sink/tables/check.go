package tables

import (
	"errors"
	"fmt"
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
}

type tally struct {
	rows, misfits int
	filtered      int // These are not among rows.
	shown         []string
	seen          []bool // Whether each column has had a value.
	spelling      *Spelling
}

// NewCheck returns a Check that has seen no row.
func NewCheck(s *Set) *Check {
	c := &Check{set: s}
	for _, t := range s.Tables {
		spelling := t.Spelling()
		if t.Withholds() {
			spelling.seek(t.withheld.kept)
		}
		c.tables = append(c.tables, tally{seen: make([]bool, len(t.Columns)), spelling: spelling})
	}
	return c
}

// Add takes a row whose key begins with one of the Set's Prefixes.
func (c *Check) Add(key, value []byte) {
	t := c.set.Lookup(key)
	c.tables[t.Position].spelling.Add(key, value)
	view, err := t.View(key, value), t.CheckFilter(key, value)
	switch {
	case err != nil:
	case view == nil:
		c.tables[t.Position].filtered++
		return
	default:
		c.row, err = t.Admit(c.row, key, view, false)
		for i, seen := 0, c.tables[t.Position].seen; i < len(seen); i++ {
			seen[i] = seen[i] || !c.row[i].Null
		}
	}
	misfit, _ := errors.AsType[*MisfitError](err)
	n := &c.tables[t.Position]
	if misfit != nil && misfit.Field == "key" {
		n = &c.strays
	}
	n.rows++
	if misfit == nil {
		return
	}
	n.misfits++
	if n.misfits <= maxMisfitsShown {
		n.shown = append(n.shown, misfit.Error())
	}
}

// Report returns lines for a person, and whether all is well.
func (c *Check) Report() (lines []string, ok bool) {
	ok = c.strays.rows == 0
	for _, t := range c.set.Tables {
		n := c.tables[t.Position]
		ok = ok && n.rows > 0 && n.misfits == 0
		if !n.spelling.Proved() {
			lines, ok = append(lines, n.spelling.Doubt()), false
		}
		if err := t.CheckNew(); err != nil {
			lines, ok = append(lines, err.Error()), false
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

package postgres

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// maxRowBytes is what fits one of PostgreSQL's pages.
	maxRowBytes = 8160
	// maxInlineBytes is the longest value that PostgreSQL never moves out of its row.
	maxInlineBytes = 24
)

// width returns the most bytes that the column can take in a row, and their alignment.
func (c column) width() (bytes, alignment int) {
	switch {
	case c.sqlType == "boolean":
		return 1, 1
	case c.sqlType == "date":
		return 4, 4
	case c.sqlType == bigintType, c.sqlType == timestampType, c.sqlType == "double precision":
		return 8, 8
	case c.typed != nil && c.typed.Type.Kind == tables.DecimalKind: // Four digits take two bytes, and either end may be partly filled.
		return 3 + 2*(c.typed.Type.Precision/4+2), 1
	}
	return maxInlineBytes, 4
}

// widest returns the most bytes that a row can take.
func (r relation) widest() int {
	const headerBytes = 23
	align := func(n, to int) int { return (n + to - 1) / to * to }
	total := align(headerBytes+(len(r.columns)+7)/8, 8)
	for _, c := range r.columns {
		bytes, alignment := c.width()
		total = align(total, alignment) + bytes
	}
	return total
}

// checkWidths refuses a new table, or a new or wider column, if the history could then not hold every change. A load
// would not show that, since only an update has each column twice.
func (w *writer) checkWidths() error {
	for _, r := range w.relations() {
		if bytes := r.widest(); r.isHistory() && bytes > maxRowBytes && (w.gainsColumns(r.of) || w.asKnown(r).widest() <= maxRowBytes) {
			return sink.Fatal(fmt.Errorf("a change in %s has each column twice, and can take %d bytes where PostgreSQL has room for %d; nothing has been changed: "+
				"take columns of the table %s out of the file, and read their fields from value; 150 columns always fit", r.name, bytes, maxRowBytes, r.of.Name))
		}
	}
	return nil
}

func (w *writer) gainsColumns(t *table) bool {
	return slices.ContainsFunc(t.Columns, func(c tables.Column) bool { return w.known().Columns[t.Name+"."+c.Name] == "" })
}

// asKnown gives r's columns the types that they have so far. A history that is too wide already may need a wider one to go on.
func (w *writer) asKnown(r relation) relation {
	r.columns = slices.Clone(r.columns)
	for i, c := range r.columns {
		if c.typed != nil {
			was := *c.typed
			was.Type, _ = w.known().Columns.TypeOf(r.of.Name, was.Name)
			r.columns[i].typed = &was
		}
	}
	return r
}

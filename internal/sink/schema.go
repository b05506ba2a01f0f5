package sink

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A Schema is a tables file as a destination remembers it.
//
// It may only grow: by a table, by a column, by a wider type, or by a further source. Any other edit
// would change answers that have already been given. That one rule also stops a
// sink with an older file, which lacks something that the destination has.
type Schema struct {
	// Tables gives each table's keys, formats and place in the destination.
	Tables  map[string]string  `json:"tables"`
	Columns tables.Definitions `json:"columns"`
	// Dropped lists what was given up: columns, as TABLE.COLUMN, and tables that
	// were still blank or loading. Their names are never used again, so that no
	// query can find another meaning, or stale rows, under an old name.
	Dropped []string `json:"dropped"`
	// Corrected has the entries that Tables had before their rules were corrected, and the earlier sources or types of columns. A file with one of those is an old one.
	Corrected []string `json:"corrected,omitempty"`
	// Withheld has the prefixes of the dropped tables that withheld anything.
	Withheld []Escaped `json:"withheld,omitempty"`
	// Fingerprint is the secret's, if a table has ever withheld anything. It is stored before anything is sealed with that secret.
	Fingerprint string `json:"secret_fingerprint,omitempty"`
	// Reloads has the last order that each table has taken. Only such an order can change a table's rules.
	Reloads map[string]Reload `json:"reloads,omitempty"`
}

// SchemaOf describes a file, given what the destination calls each table.
func SchemaOf(set *tables.Set, place func(*tables.Table) string) Schema {
	s := Schema{Tables: map[string]string{}, Columns: set.Definitions()}
	for _, t := range set.Tables {
		s.Tables[t.Name] = fmt.Sprintf("%s into=%s", t.Settings(), place(t))
	}
	if set.Withholds() {
		s.Fingerprint = set.Secret.Fingerprint()
	}
	return s
}

// Equal reports whether two schemas have the same tables and columns.
func (s Schema) Equal(other Schema) bool {
	return maps.Equal(s.Tables, other.Tables) && maps.Equal(s.Columns, other.Columns)
}

// After returns s as it is stored in the place of an earlier schema.
func (s Schema) After(stored Schema) Schema {
	s.Dropped = slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.Dropped, s.Dropped))))
	s.Corrected = slices.Concat(stored.Corrected, s.Corrected, s.corrects(stored))
	s.Corrected = except(slices.Compact(slices.Sorted(slices.Values(s.Corrected))), slices.Concat(slices.Collect(maps.Values(s.Tables)), s.meanings()))
	s.Fingerprint = cmp.Or(s.Fingerprint, stored.Fingerprint) // What a dropped table has had sealed outlasts it.
	s.Withheld, s.Reloads = slices.Concat(stored.Withheld, s.Withheld), laterReloads(s.Reloads, stored.Reloads)
	for table, settings := range stored.Tables {
		if prefix, withholds := tables.WithheldPrefix(settings); withholds && !s.has(table) {
			s.Withheld = append(s.Withheld, Escaped(prefix))
		}
	}
	s.Withheld = slices.Compact(slices.Sorted(slices.Values(s.Withheld)))
	return s
}

// corrects returns those of another schema's tables to which s gives other rules, and of its columns to which s gives other meanings.
func (s Schema) corrects(other Schema) (replaced []string) {
	for column := range other.Columns {
		if s.has(column) && s.sourceOf(column) != other.sourceOf(column) {
			replaced = append(replaced, other.sourceOf(column))
		} else if s.has(column) && !tables.Widens(other.Columns[column], s.Columns[column]) {
			replaced = append(replaced, other.definitionOf(column))
		}
	}
	for table, was := range other.Tables {
		if is := s.Tables[table]; is != "" && is != was && tables.DifferOnlyInRules(was, is) {
			replaced = append(replaced, was)
		}
	}
	return replaced
}

// sourceOf gives "TABLE.COLUMN from SOURCE".
func (s Schema) sourceOf(column string) string {
	_, source, _ := strings.Cut(s.Columns[column], " from ")
	return column + " from " + source
}

func (s Schema) definitionOf(column string) string { return column + " " + s.Columns[column] }

func (s Schema) meanings() (all []string) {
	for column := range s.Columns {
		all = append(all, s.sourceOf(column), s.definitionOf(column))
	}
	return all
}

const olderFile = "nothing has been changed: if this tables file is an old one, start the sink with the newest"

// checkEdit refuses a schema that does not grow out of the stored one. The
// columns of a table for which unanswered is true may change in any way, and it may be dropped.
func (s Schema) checkEdit(stored Schema, unanswered func(table string) bool) error {
	for _, table := range slices.Sorted(maps.Keys(stored.Tables)) {
		switch was, is := stored.Tables[table], s.Tables[table]; {
		case is == "" && unanswered(table) && slices.Contains(s.Dropped, table):
		case is == "":
			return fmt.Errorf("the destination has the table %s [%s], which this sink lacks and would leave stale; %s; "+
				"otherwise put it back, and stop its changes with `rangefeed sink retire`; %s", table, was, olderFile, DropRemedy(table))
		case is != was && tables.WithoutRules(is) == tables.WithoutRules(was) && tables.RulesOf(is) != tables.RulesOf(was):
			return fmt.Errorf("the table %s was loaded with [%s], not [%s]; %s; to change its rules, first run `rangefeed sink reload NAME %[1]s --tables FILE`", table, was, is, olderFile)
		case is != was:
			return fmt.Errorf("the table %s was loaded with [%s], not [%s]; %s; otherwise use the old settings, or load a new destination; %s",
				table, was, is, olderFile, DropRemedy(table))
		}
	}
	for _, column := range slices.Sorted(maps.Keys(stored.Columns)) {
		table, _, _ := strings.Cut(column, ".")
		switch was, is := stored.Columns[column], s.Columns[column]; {
		case unanswered(table), is == "" && slices.Contains(s.Dropped, column):
		case is == "":
			return fmt.Errorf("the destination has the column %s (%s), which this sink lacks and would leave stale; %s; "+
				"otherwise put the column back, or see \"Changing the file\" in docs/sinks/tables.md", column, was, olderFile)
		case !tables.Widens(was, is):
			return fmt.Errorf("the column %s is %q in the destination, and making it %q could change answers that have been given; %s; "+
				"otherwise give the new definition a new name, or only widen the column: a number must keep its digits on both sides of the point, and a bigint has 19; "+
				"for a renamed field, keep the old source after the new one, as in \"from value.total or value.amount\"", column, was, is, olderFile)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(stored.Tables)) {
		// Without a pattern, the columns say how many parts a key may have.
		was, is := stored.Columns.KeyParts(table), s.Columns.KeyParts(table)
		if strings.HasPrefix(stored.Tables[table], "prefix=") && is > 0 && is < was && !unanswered(table) {
			return fmt.Errorf("the keys of the table %s have up to %d parts, and with no column for the last they would no longer fit it; nothing has been changed: "+
				"keep that column, or add one under a new name, such as \"text from key[%[2]d]\", as you drop it", table, was)
		}
	}
	for _, name := range stored.Dropped {
		if s.has(name) {
			return fmt.Errorf("%s was dropped from the destination; %s; otherwise give it a new name", name, olderFile)
		}
	}
	return nil
}

// reshapes reports whether a destination that cannot fill columns in must be sent a table again, to go from an earlier schema to s.
func (s Schema) reshapes(earlier Schema, table string) bool {
	for column, is := range s.Columns {
		if was := earlier.Columns[column]; strings.HasPrefix(column, table+".") && (!tables.Widens(was, is) || tables.GainsSource(was, is)) {
			return true
		}
	}
	return s.Columns.Lacks(earlier.Columns, table)
}

// has reports whether there is such a TABLE, or TABLE.COLUMN.
func (s Schema) has(name string) bool { return s.Tables[name] != "" || s.Columns[name] != "" }

// DropRemedy says how to be rid of a table that was added by mistake.
func DropRemedy(table string) string {
	return fmt.Sprintf("only if %s was added by mistake, and is still empty or loading, take it out of the file or describe it anew under another name, and start each partition once with --drop %[1]s", table)
}

// checkOperations refuses a Config whose one-time orders do not fit the file.
func (cfg Config) checkOperations(s Schema) error {
	for _, table := range cfg.Resend {
		if s.Tables[table] == "" {
			return fmt.Errorf("there is no table %q to send again; the tables are %s", table, strings.Join(slices.Sorted(maps.Keys(s.Tables)), ", "))
		}
	}
	for _, name := range cfg.Drop {
		if s.has(name) {
			return fmt.Errorf("%s is still in the tables file; take it out before you drop it", name)
		}
	}
	return nil
}

// A Load is a snapshot of some tables, as of the checkpoint that the sink has when it begins. So its rows and the changes meet exactly.
type Load struct {
	Tables []string `json:"tables"`
	// Again says that the destination has been sent these tables before.
	Again bool `json:"again,omitempty"`
	// Adds lists the columns that the rows lacked then, and that this load is to bring.
	Adds []string `json:"adds,omitempty"`
	// Had has the earlier definitions of those of Adds that the rows did have, and that have gained a source.
	Had tables.Definitions `json:"had,omitempty"`
	// Spare says that it is only on the user's order, and that the tables had been sent all of their rows.
	Spare bool `json:"spare,omitempty"`
	// Swept lists those of Tables whose own rows are left out. They get only the keys that fit no table.
	Swept []string `json:"swept,omitempty"`
}

// sends reports whether the load brings a table's own rows.
func (l Load) sends(table string) bool {
	return slices.Contains(l.Tables, table) && !slices.Contains(l.Swept, table)
}

// firstLoad returns the index in p.Loads of the table's first snapshot, or -1 if that is in.
func (p Progress) firstLoad(table string) int {
	return slices.IndexFunc(p.Loads, func(l Load) bool { return !l.Again && slices.Contains(l.Tables, table) })
}

// loadsOnlySome reports whether a load is under way that leaves out some tables.
func (p Progress) loadsOnlySome() bool { return p.Loading && len(p.Loads[0].Tables) < len(p.Tables) }

// Unanswered reports whether a table has never been complete.
func (p Progress) Unanswered(table string) bool {
	_, begun := p.Since[table]
	return !begun || p.firstLoad(table) >= 0
}

// Unused reports whether a table has never been complete, and its first load has let no changes pass. Any destination can then correct or drop it.
func (p Progress) Unused(table string) bool {
	since, begun := p.Since[table]
	return !begun || p.Unanswered(table) && (p.LoadPlace == nil || since >= p.Checkpoint)
}

// Without returns p as if the table had never been begun, for a destination that has
// lost it. If it is still in the file it then gets a first snapshot, as one does that is added.
func (p Progress) Without(table string) Progress {
	loads, isTable := p.Loads, func(name string) bool { return name == table }
	p.Since, p.Loads, p.Blank = maps.Clone(p.Since), nil, slices.DeleteFunc(slices.Clone(p.Blank), isTable)
	p.Empty = slices.DeleteFunc(slices.Clone(p.Empty), isTable)
	p.Unloaded = slices.DeleteFunc(slices.Clone(p.Unloaded), isTable)
	p.Unswept = slices.DeleteFunc(slices.Clone(p.Unswept), isTable)
	p.Outlived = slices.DeleteFunc(slices.Clone(p.Outlived), isTable)
	delete(p.Since, table)
	for i, l := range loads {
		l.Tables = slices.DeleteFunc(slices.Clone(l.Tables), isTable)
		if len(l.Tables) > 0 {
			p.Loads = append(p.Loads, l)
		} else if i == 0 {
			p.LoadPlace, p.LoadedThrough = nil, nil
		}
	}
	p.Loading = len(p.Loads) > 0
	return p
}

// Anew returns p for a destination that has lost a table's rows, with a load of all of them.
// One that is under way cannot serve, since it would go on from its middle.
func (p Progress) Anew(table string) Progress {
	next := p.Without(table)
	if !p.Unanswered(table) {
		next.Since, next.Loading, next.Loads = p.Since, true, append(next.Loads, Load{Tables: []string{table}, Again: true})
		next.Blank, next.Empty = p.Blank, p.Empty // A table that has had no record may still be dropped.
	}
	return next
}

// noteRecords takes the tables of some rows or changes off Blank and Empty.
func (p *Progress) noteRecords(set *tables.Set, changes []client.Change) {
	var last *tables.Table
	for i := 0; i < len(changes) && len(p.Blank)+len(p.Empty) > 0; i++ {
		t := set.Lookup(changes[i].Key)
		if t != last && (slices.Contains(p.Blank, t.Name) || slices.Contains(p.Empty, t.Name)) {
			p.Blank, p.Empty = except(p.Blank, []string{t.Name}), except(p.Empty, []string{t.Name})
		}
		last = t
	}
}

// hasRows reports whether any of a table's rows may have been committed.
func (p Progress) hasRows(table string) bool {
	return !p.Unanswered(table) || p.firstLoad(table) == 0 && p.LoadBegun()
}

// adopt returns p under a schema that has passed checkEdit, with the loads that
// this takes. A destination that cannot rewrite its rows gets a table again when
// that gains or loses a column, or a sum of the column would cover only some rows.
func (p Progress) adopt(s Schema, fills bool, resend []string) Progress {
	for table := range p.Since {
		if !s.has(table) {
			p = p.Without(table)
		}
	}
	first, again := Load{}, Load{Again: true, Spare: true}
	since := map[string]client.Timestamp{}
	maps.Copy(since, p.Since)
	for _, table := range slices.Sorted(maps.Keys(s.Tables)) {
		if _, begun := since[table]; !begun {
			since[table], first.Tables = p.Checkpoint, append(first.Tables, table)
			if len(p.Since) > 0 {
				p.Blank = append(slices.Clip(p.Blank), table)
			} else {
				p.Empty = append(slices.Clip(p.Empty), table)
			}
			continue
		}
		var adds []string
		for _, column := range slices.Sorted(maps.Keys(s.Columns)) {
			switch was, is := p.Columns[column], s.Columns[column]; {
			case fills || !strings.HasPrefix(column, table+"."):
			case !tables.Widens(was, is):
				adds = append(adds, column)
			case tables.GainsSource(was, is):
				if adds = append(adds, column); again.Had == nil {
					again.Had = tables.Definitions{}
				}
				again.Had[column] = was
			}
		}
		// A load that has passed some keys does not meet an order to send them all, even if the same order began it.
		ahead := p.Loads
		if p.LoadBegun() && len(ahead) > 0 {
			ahead = ahead[1:]
		}
		pending := slices.ContainsFunc(ahead, func(l Load) bool { return l.sends(table) })
		reshaped := !fills && s.reshapes(p.Schema, table)
		if reshaped && p.hasRows(table) && !p.HasRetired(table) || slices.Contains(resend, table) && !pending {
			again.Tables, again.Adds = append(again.Tables, table), append(again.Adds, adds...)
			again.Spare = again.Spare && !reshaped && !slices.Contains(p.Unloaded, table) && !slices.Contains(p.Unswept, table)
		}
	}
	p.Schema, p.Since = s.After(p.Schema), since
	p.Unloaded, p.Unswept = except(p.Unloaded, resend), except(p.Unswept, resend)
	for _, l := range []Load{first, again} {
		if len(l.Tables) > 0 {
			p.Loading, p.Loads = true, append(slices.Clone(p.Loads), l)
		}
	}
	return p
}

func except(tables, others []string) []string {
	return slices.DeleteFunc(slices.Clone(tables), func(table string) bool { return slices.Contains(others, table) })
}

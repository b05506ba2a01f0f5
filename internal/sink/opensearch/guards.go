package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// OpenSearch expands a pattern of fields, and "exists" of an object, over the mapping alone, and so would pass over what has no type.
// A guard is a pair of empty fields that stand in for it there, and make those queries fail. See journal/opensearch-guards.md.

const (
	// patternGuard is an alias of a field of guardTarget that refuses every search.
	patternGuard = "@untyped"
	// existsGuard is an alias of the phrases of guardTarget, since OpenSearch refuses to say whether those exist.
	existsGuard, guardTarget = "@unknown", "@nothing"
	// ownMark is a further alias in an object that the sink has turned off, and not the user.
	ownMark = "@undeclared"

	fieldLimit, depthLimit = "index.mapping.total_fields.limit", "index.mapping.depth.limit"

	maxGuardedDepth, maxGuardedBytes = 16, 255
	// A new index gets these limits, unless the user's template has others. A guard is twice as deep as its field.
	guardedFields, guardedLevels = 20_000, 2*maxGuardedDepth + 8
	// An object with manyNames may be keyed by ids, and must leave room for the others.
	manyNames = 100
)

// guardFields returns the fields of a guard. An alias cannot leave a nested object, so each such scope has a target of its own.
func guardFields(scope string) map[string]object {
	return map[string]object{
		patternGuard: {"type": "alias", "path": scope + guardTarget + ".untyped"},
		existsGuard:  {"type": "alias", "path": scope + guardTarget + "._index_phrase"},
	}
}

func targetField() object {
	return object{"type": "text", "index_phrases": true, "fields": object{"untyped": object{"type": "keyword", "index": false, "doc_values": false}}}
}

// untyped is unindexed, with a guard.
func untyped(scope string) object {
	definition, fields := unindexed(), guardFields(scope)
	definition["properties"], fields[ownMark] = fields, fields[patternGuard]
	return definition
}

// guardColumns gives each json column its guard.
func (d *Destination) guardColumns(ctx context.Context, t *tables.Table, m mapping) error {
	fields := object{}
	for _, c := range t.Columns {
		if c.Type.Kind == tables.JSONKind && !bytes.Contains(m.Properties[c.Name], []byte(existsGuard)) {
			fields[c.Name], fields[guardTarget] = untyped(""), targetField()
		}
	}
	if len(fields) == 0 {
		return nil
	}
	return asUnguarded(t, d.updateMapping(ctx, t, object{"properties": fields}))
}

func asUnguarded(t *tables.Table, err error) error {
	if !namesMappingLimit(err) {
		return err
	}
	return sink.Fatal(fmt.Errorf("the index %s%s has no room to note its fields without a type, which searches would pass over; raise its %s, or the limit that this names: %w", t.Index, StorageSuffix, fieldLimit, err))
}

// Write gives the fields of some changes their guards, before any search can find those documents.
func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	unguarded, anyDynamic, err := w.guardChanges(ctx, changes...)
	if err != nil {
		return err
	}
	if err := w.write(ctx, changes); err != nil || !anyDynamic {
		return err
	}
	// A dynamic template guards only the field that it makes, and not those within it.
	if err := w.Flush(ctx); err != nil {
		return err
	}
	before := maps.Clone(w.encoder.mappings)
	if err := w.guard(ctx, unguarded); err != nil {
		return err
	}
	// Only now is it certain which of the new fields are kept from searches, and which are refused.
	return w.write(ctx, slices.DeleteFunc(slices.Clone(changes), func(c client.Change) bool {
		t := w.d.set.Lookup(c.Key)
		was, now := before[t.Name], w.encoder.mappings[t.Name]
		return unguarded[t] == nil || bytes.Equal(was.appendWords(nil, t, c.Value), now.appendWords(nil, t, c.Value)) &&
			(now.checkContent(t, c.Value) == nil || was.checkContent(t, c.Value) != nil)
	}))
}

// guardChanges gives some changes their guards, and returns what findUnguarded has found. It looks twice, since the user may have raised the limit on fields.
func (w *writer) guardChanges(ctx context.Context, changes ...client.Change) (unguarded map[*tables.Table][]string, anyDynamic bool, _ error) {
	if unguarded, _ = w.findUnguarded(changes); len(unguarded) == 0 {
		return nil, false, nil
	}
	if err := w.guard(ctx, unguarded); err != nil {
		return nil, false, err
	}
	unguarded, anyDynamic = w.findUnguarded(changes)
	return unguarded, anyDynamic, w.guard(ctx, unguarded)
}

// findUnguarded returns the scalars that may need a guard, and whether dynamic templates will decide about any.
func (w *writer) findUnguarded(changes []client.Change) (unguarded map[*tables.Table][]string, anyDynamic bool) {
	unguarded = map[*tables.Table][]string{}
	for _, c := range changes {
		t := w.d.set.Lookup(c.Key)
		m := w.encoder.mappings[t.Name]
		if !t.Owns(c.Key) {
			continue
		}
		visit := func(path, _ string, _ bool) {
			if next, dynamic := m.nextGuard(path); next != nil || dynamic {
				unguarded[t], anyDynamic = append(unguarded[t], path), anyDynamic || dynamic
			}
		}
		if isIndexedAsJSON(t.Value, c.Value) {
			eachScalarUnder("value", maxGuardedBytes, c.Value, visit)
		}
		var row []tables.Value
		for i, column := range t.Columns {
			if _, mapped := m.inValue[column.Name]; !mapped || column.Type.Kind != tables.JSONKind {
				continue
			}
			if row == nil {
				row, _ = t.Row(nil, c.Key, c.Value, c.Delete) // The encoder reports a misfit.
			}
			if !row[i].Null {
				eachScalarUnder(column.Name, maxGuardedBytes, row[i].Bytes, visit)
			}
		}
	}
	return unguarded, anyDynamic
}

func (w *writer) guard(ctx context.Context, scalars map[*tables.Table][]string) error {
	for t, paths := range scalars {
		m, err := w.d.addGuards(ctx, t, paths)
		if err != nil {
			return err
		}
		w.encoder.mappings[t.Name] = m
	}
	return nil
}

// addGuards returns the mapping once it has all the guards that it can take for these scalars.
// OpenSearch may refuse them once because another partition was quicker. If it does so again, that is for a limit.
func (d *Destination) addGuards(ctx context.Context, t *tables.Table, paths []string) (mapping, error) {
	limit, levels, err := d.readLimits(ctx, t)
	if err != nil {
		return mapping{}, err
	}
	var refusal error
	for _, limit := range []int{limit, limit, 0} {
		m, err := d.readMapping(ctx, t)
		if err != nil {
			return m, err
		}
		m.levels = levels
		guards := m.planGuards(paths, limit)
		if len(guards) == 0 {
			return m, nil
		}
		if refusal = d.updateMapping(ctx, t, m.define(guards)); status(refusal) != http.StatusBadRequest {
			return m, refusal
		}
	}
	return mapping{}, asUnguarded(t, refusal)
}

// planGuards adds guards for some scalars to m, and returns the definitions of their fields. They leave a third of the limit on fields to the user,
// or half if a row can do without them.
func (m *mapping) planGuards(paths []string, limit int) map[string]object {
	all := map[string]object{}
	for _, path := range paths {
		for {
			used := len(m.Properties) + len(m.inValue)
			m.isCrowded, m.isFull = false, used >= limit*2/3
			if m.takesAnyNames() {
				m.isCrowded, m.isFull = used >= limit/3, used >= limit/2
			}
			next, _ := m.nextGuard(path)
			if next == nil {
				break
			}
			for path, definition := range next {
				m.note(path, definition)
			}
			maps.Copy(all, next)
		}
	}
	maps.DeleteFunc(all, func(path string, _ object) bool { return m.inValue[path].isObject() }) // Their fields bring them along.
	return all
}

// nextGuard returns the next fields that the mapping needs for a scalar, by their paths, or nil if it needs none.
// Dynamic says that OpenSearch is to map the scalar, or an object above it, by a dynamic template, or to refuse it.
func (m mapping) nextGuard(scalar string) (fields map[string]object, dynamic bool) {
	var scope, parent string
	var off bool
	for path := range pathsTo(scalar) {
		f, mapped := m.inValue[path]
		switch {
		case mapped && !f.isObject():
			return nil, false
		case mapped:
			if parent, off = path, off || !f.isIndexedObject(); f.Type == "nested" {
				scope = path + "."
			}
			continue
		}
		fits := !m.isFull && (!m.isCrowded || m.members[parent] < manyNames) && m.canGuard(path)
		switch {
		case !off && m.dynamicAt(path) != "false" && (m.dynamicAt(path) != "true" || !fits || m.hasRuleFor(path)):
			return nil, true
		case !fits:
			return m.guardOf(parent, scope), false
		case off:
			return map[string]object{path: {}}, false
		}
		return withTarget(scope, map[string]object{path: unindexed(), path + "." + ownMark: guardFields(scope)[patternGuard]}), false
	}
	if !off {
		return nil, false // OpenSearch refuses a scalar in the place of an object.
	}
	root, _, _ := strings.Cut(scalar, ".")
	if _, echoed := m.inValue[scalar+"."+existsGuard+"_"+root]; echoed {
		return nil, false
	} else if m.isFull || !m.canGuard(scalar) {
		return m.guardOf(scalar, scope), false
	}
	return m.echoOf(scalar, scope), false
}

// echoOf returns the guard of a scalar, with the objects above its fields. Their paths both begin and end with the scalar's, so any pattern that matches it matches them.
// They leave out any of its first names for which the index has too few levels.
func (m mapping) echoOf(scalar, scope string) map[string]object {
	fields, names := map[string]object{}, strings.Split(scalar, ".")
	names = slices.Delete(names, 1, max(1, len(names)-m.levelsBelow(scalar)))
	for name, definition := range guardFields(scope) {
		echo := name + "_" + strings.Join(names, ".")
		for path := range pathsTo(echo) {
			fields[path] = object{}
		}
		if fields[echo] = definition; strings.HasPrefix(lastName(scalar), "_") { // "exists" of an object passes over such a name.
			fields[name] = definition
		}
	}
	return withTarget(scope, within(scalar, fields))
}

// guardOf is nextGuard for an object with members that the mapping cannot name.
func (m mapping) guardOf(path, scope string) map[string]object {
	if _, has := m.inValue[path+"."+existsGuard]; has {
		return nil
	}
	return withTarget(scope, within(path, guardFields(scope)))
}

func withTarget(scope string, fields map[string]object) map[string]object {
	fields[scope+guardTarget] = targetField()
	return fields
}

// isOwn reports whether the sink has turned an object off.
func (m mapping) isOwn(path string) bool {
	_, marked := m.inValue[path+"."+ownMark]
	return marked
}

func within(path string, fields map[string]object) map[string]object {
	byPath := map[string]object{}
	for name, definition := range fields {
		byPath[path+"."+name] = definition
	}
	return byPath
}

// canGuard reports whether a mapping can have a path, given that it has the parent.
func (m mapping) canGuard(path string) bool {
	name := lastName(path)
	return strings.TrimSpace(name) != "" && len(path) <= maxGuardedBytes && strings.Count(path, ".") < maxGuardedDepth && m.levelsBelow(path) >= 0 &&
		!strings.ContainsFunc(name, unicode.IsControl) && !strings.HasPrefix(name, patternGuard) && !strings.HasPrefix(name, existsGuard) && name != guardTarget && name != ownMark
}

// levelsBelow returns how many objects the mapping can nest within the one at a path. The document and the innermost field count as levels too.
func (m mapping) levelsBelow(path string) int {
	return cmp.Or(m.levels, guardedLevels) - 2 - strings.Count(path, ".")
}

func (d *Destination) readLimits(ctx context.Context, t *tables.Table) (fields, levels int, _ error) {
	var indexes map[string]struct{ Settings, Defaults map[string]string }
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_settings/"+fieldLimit+","+depthLimit+"?flat_settings=true&include_defaults=true", nil, &indexes); err != nil {
		return 0, 0, err
	}
	index := indexes[t.Index+StorageSuffix]
	fields, errFields := strconv.Atoi(cmp.Or(index.Settings[fieldLimit], index.Defaults[fieldLimit]))
	levels, errLevels := strconv.Atoi(cmp.Or(index.Settings[depthLimit], index.Defaults[depthLimit]))
	return fields, levels, cmp.Or(errFields, errLevels)
}

package tables

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"
)

// An action is what a rule does to a field.
type action string

const (
	omit  action = "omit"
	keep  action = "keep"
	stars action = "stars"
	last4 action = "last4"
	hash  action = "hash"
	// hashAsWritten is what d2c6d7c4 meant by hash.
	hashAsWritten action = "hash_as_written"
)

const (
	maskedText = "****"
	// minMaskKeyBytes keeps a hash's key from being guessed.
	minMaskKeyBytes = 16
	// withheldPrefix begins what stands in for a value to which the rules cannot be applied. That is not JSON, so it is a misfit.
	withheldPrefix = "withheld, because "
	// StrayValue stands in for the value of a key that fits no table, where a table under the same prefix withholds something.
	StrayValue = withheldPrefix + "its key fits no table"
)

// withholding is what a table keeps from its destination.
type withholding struct {
	root   rule
	texts  []string // Each rule, for Settings.
	where  *condition
	secret Secret

	actions []action // Those of all the rules.
	// asWritten makes hash mean hashAsWritten.
	asWritten atomic.Bool

	// guarding are the fields that omit, mask and where name. The others are those of keep and optional.
	guarding, kept, optional fields
}

// A rule is a node in the tree of the paths that a table omits, masks or keeps. A path passes through arrays, to each of their elements.
type rule struct {
	action action // Empty if the path goes on.
	// onlyKept says that members without a rule are omitted.
	onlyKept bool
	members  map[string]*rule
}

// setWithholding reads one of the settings omit, keep, mask, where and optional.
func (t *Table) setWithholding(setting string, node *yaml.Node) (err error) {
	if t.withheld == nil {
		t.withheld = &withholding{guarding: fields{}, kept: fields{}, optional: fields{}}
	}
	w := t.withheld
	switch setting {
	case "optional":
		return w.setOptional(node)
	case "where":
		if w.where, err = parseCondition(node.Value); err == nil {
			w.texts = append(w.texts, "where "+w.where.text)
			w.where.foldsComment = node.Style != yaml.LiteralStyle && hasLineComment(node.Value)
			for _, path := range w.where.paths {
				w.guarding.add(path)
			}
		}
		return err
	case "mask":
		return eachEntry(node, func(path string, style *yaml.Node) error {
			if !slices.Contains([]action{stars, last4, hash, hashAsWritten}, action(style.Value)) {
				return fmt.Errorf("the mask of %s must be stars, last4 or hash", path)
			}
			return w.add(path, action(style.Value))
		})
	}
	if node.Kind != yaml.SequenceNode {
		return fmt.Errorf("%s needs a list, such as [value.driver.phone]", setting)
	}
	if action(setting) == keep {
		w.root.onlyKept, w.texts = true, append(w.texts, "omit the rest")
	}
	for _, path := range node.Content {
		err = errors.Join(err, w.add(resolved(path).Value, action(setting)))
	}
	return err
}

func (w *withholding) add(source string, a action) error {
	path, err := parsePath(source)
	if err != nil || len(path) == 0 || slices.ContainsFunc(path, func(s step) bool { return s.element > 0 }) {
		return fmt.Errorf(`%q must name a field, as value.driver.phone or value."tax id" does; it takes no [N], since it covers each element of an array`, source)
	}
	r := &w.root
	for i := 0; i < len(path) && r.action == ""; i++ {
		if r.onlyKept = r.onlyKept || a == keep; r.members == nil {
			r.members = map[string]*rule{}
		}
		if r.members[path[i].name] == nil {
			r.members[path[i].name] = &rule{}
		}
		r = r.members[path[i].name]
	}
	if r.action != "" || r.members != nil {
		return fmt.Errorf("%s overlaps another field of omit, keep or mask; name each field once, and not its parent too", source)
	}
	if a == keep {
		w.kept.add(path)
	} else {
		w.guarding.add(path)
	}
	r.action, w.actions, w.texts = a, append(w.actions, a), append(w.texts, string(a)+" "+pathText(path))
	return nil
}

// checkColumn refuses a column that could never have its field, or that would show under one name what is masked under another.
func (w *withholding) checkColumn(c Column) error {
	for _, path := range c.paths {
		a, first := w.actionOn(path), w.actionOn(c.paths[0])
		switch {
		case a == omit:
			return fmt.Errorf("column %s reads %s, which is omitted; take out the column, or keep that field", c.Name, pathText(path))
		case a != keep && c.Type.Kind != TextKind && c.Type.Kind != JSONKind:
			return fmt.Errorf("column %s reads %s, which is masked, so it must be text", c.Name, pathText(path))
		case a != first || c.Type.Kind == JSONKind && !reflect.DeepEqual(w.rulesBelow(path), w.rulesBelow(c.paths[0])):
			return fmt.Errorf("column %s reads %s and %s, which are not withheld alike; give both the same mask, which for a table that has been loaded takes `rangefeed sink reload`",
				c.Name, pathText(c.paths[0]), pathText(path))
		}
	}
	return nil
}

// ruleOf returns the rule at which a path ends or first meets an action, or nil if it leaves the rules.
func (w *withholding) ruleOf(path []step) (r *rule, onlyKept bool) {
	r = &w.root
	for _, s := range path {
		if s.element == 0 && r != nil && r.action == "" {
			r, onlyKept = r.members[s.name], onlyKept || r.onlyKept
		}
	}
	return r, onlyKept
}

// actionOn returns what becomes of a field as a whole.
func (w *withholding) actionOn(path []step) action {
	switch r, onlyKept := w.ruleOf(path); {
	case r == nil && onlyKept:
		return omit
	case r == nil, r.action == "":
		return keep
	default:
		return r.action
	}
}

// rulesBelow returns those for the members of a field.
func (w *withholding) rulesBelow(path []step) map[string]*rule {
	if r, _ := w.ruleOf(path); r != nil {
		return r.members
	}
	return nil
}

// settings is empty for a table that withholds nothing, as every table of ee6a5eae's did.
func (w *withholding) settings() string {
	if w == nil || len(w.texts) == 0 {
		return ""
	}
	texts := slices.Sorted(slices.Values(w.texts))
	if slices.Contains(w.actions, hash) || slices.Contains(w.actions, hashAsWritten) {
		texts = append(texts, "--mask-key with the fingerprint "+w.secret.Fingerprint())
	}
	return rulesBegin + strings.Join(texts, "; ") + ")"
}

// DifferOnlyInRules reports whether two texts that begin with a table's Settings both withhold, and are otherwise the same.
func DifferOnlyInRules(a, b string) bool {
	return rulesText.ReplaceAllString(a, " withholds") == rulesText.ReplaceAllString(b, " withholds")
}

var rulesText = regexp.MustCompile(`(?s) withholds=\(.*\)`)

// UseMaskKey sets the Secret. It must be called before the Set is used, and fails if a table that withholds anything lacks one.
func (s *Set) UseMaskKey(key string) error {
	s.Secret = Secret(key)
	for _, t := range s.Tables {
		if !t.Withholds() {
			continue
		}
		if len(key) < minMaskKeyBytes {
			return fmt.Errorf("table %s withholds fields or rows, which a reader could work out from hashes and digests without a secret; "+
				"set RANGEFEED_MASK_KEY to one of at least %d bytes, such as `openssl rand -hex 16` prints, and keep it", t.Name, minMaskKeyBytes)
		}
		t.withheld.secret = s.Secret
	}
	return nil
}

// Withholds reports whether any table does, or the keys of a dropped one that did are still read.
func (s *Set) Withholds() bool {
	return slices.ContainsFunc(s.families, func(family []*Table) bool { return family[0].withholdsStrays.Load() })
}

// Withholds reports whether the table omits or masks a field, or filters its rows.
func (t *Table) Withholds() bool { return t.withheld != nil && len(t.withheld.texts) > 0 }

// Hashes reports whether the table has the mask hash.
func (t *Table) Hashes() bool { return t.withheld != nil && slices.Contains(t.withheld.actions, hash) }

// HashesCanonically reports whether some table has the mask hash, and gives equal fields one hash however they are spelt.
func (s *Set) HashesCanonically() bool {
	return slices.ContainsFunc(s.Tables, func(t *Table) bool { return t.Hashes() && !t.withheld.asWritten.Load() })
}

// KeepHashesAsWritten is for a destination whose stored hashes go by the spelling of their fields.
func (s *Set) KeepHashesAsWritten() {
	for _, t := range s.Tables {
		if t.Hashes() {
			t.withheld.asWritten.Store(true)
		}
	}
}

// Filters reports whether the table takes only the rows that meet a condition.
func (t *Table) Filters() bool { return t.withheld != nil && t.withheld.where != nil }

// View returns what a destination may see of a row's value, or nil if the row is filtered out. A value to which the
// rules cannot be applied is replaced by a misfit that has nothing of it. So is that of a key which has no rules, being no table's.
func (t *Table) View(key, value []byte) []byte {
	w := t.withheld
	if t.withholdsStrays.Load() && !t.Owns(key) {
		return []byte(StrayValue)
	}
	if !t.Withholds() {
		if value == nil {
			return []byte{}
		}
		return value
	}
	if !IsJSON(value) {
		return []byte(withheldPrefix + errNotJSON.Error())
	}
	if w.where != nil {
		if matches, err := w.where.matches(key, value, t.whereFields); err != nil {
			return []byte(withheldPrefix + err.Error())
		} else if !matches {
			return nil
		}
	}
	if w.root.members == nil && !w.root.onlyKept {
		return value
	}
	if w.root.meetsEncodedObject(bytes.TrimSpace(value)) {
		return []byte(withheldPrefix + errEncodedObject.Error())
	}
	return w.appendView(make([]byte, 0, len(value)), bytes.TrimSpace(value), &w.root, false)
}

// WhyNoRow returns "" unless a key is not the table's own, or View has put a reason in place of its value.
func (t *Table) WhyNoRow(key, view []byte) string {
	if !t.Owns(key) {
		return strings.TrimPrefix(StrayValue, withheldPrefix)
	}
	if reason, replaced := bytes.CutPrefix(view, []byte(withheldPrefix)); replaced && t.Withholds() {
		return string(reason)
	}
	return ""
}

func (w *withholding) appendView(dst, raw []byte, r *rule, onlyKept bool) []byte {
	onlyKept = onlyKept || r.onlyKept
	switch isScalar := raw[0] != '{' && raw[0] != '['; {
	case r.action == keep, raw[0] == 'n':
		return append(dst, raw...)
	case r.action != "":
		return w.appendMasked(dst, raw, r.action)
	case isScalar && onlyKept:
		return append(dst, "null"...)
	case isScalar:
		return append(dst, raw...)
	}
	dst = append(dst, raw[0])
	eachChild(raw, func(name []byte, element int, value []byte) {
		inner := r
		if element == 0 {
			if inner = r.members[string(name)]; inner == nil && onlyKept || inner != nil && inner.action == omit {
				return
			}
			dst, _ = jsontext.AppendQuote(dst, name) // It is UTF-8.
			dst = append(dst, ':')
		}
		if inner == nil {
			dst = append(dst, value...)
		} else {
			dst = w.appendView(dst, value, inner, onlyKept)
		}
		dst = append(dst, ',')
	})
	return append(bytes.TrimSuffix(dst, []byte(",")), raw[len(raw)-1])
}

func (w *withholding) appendMasked(dst, raw []byte, style action) []byte {
	const shown = 4
	text, masked := raw, maskedText
	if raw[0] == '"' {
		text = unquote(raw)
	} else if style == hash && !w.asWritten.Load() {
		text = appendCanonical(nil, raw)
	}
	switch {
	case style == hash, style == hashAsWritten:
		masked = hex.EncodeToString(w.secret.sign(text)[:16])
	case style == last4 && raw[0] != '{' && raw[0] != '[' && utf8.RuneCount(text) >= 2*shown:
		runes := []rune(string(text))
		masked += string(runes[len(runes)-shown:])
	}
	dst, _ = jsontext.AppendQuote(dst, masked)
	return dst
}

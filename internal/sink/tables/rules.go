package tables

import (
	"fmt"
	"regexp"
	"strings"
)

// A table's rules are its omit, keep, mask and where. A reload changes them, and must know what the earlier ones gave. It reads those from the stored Settings.

const rulesBegin = " withholds=("

var (
	fingerprintText = regexp.MustCompile(`; --mask-key with the fingerprint \w+$`)
	// A quoted name may have a separator, and the where, which comes last, anything.
	firstRule = regexp.MustCompile(`^(omit the rest)(?:; |$)|^(omit|keep|stars|last4|hash|hash_as_written) ((?:[^";]|"(?:[^"\\]|\\.)*")+)(?:; |$)`)
)

// RulesOf returns the rules in a text that begins with a table's Settings. They do not depend on the secret.
func RulesOf(settings string) string {
	rules := strings.TrimSuffix(strings.TrimPrefix(rulesText.FindString(settings), rulesBegin), ")")
	return fingerprintText.ReplaceAllString(rules, "")
}

// WithoutRules returns the rest of such a text.
func WithoutRules(settings string) string { return rulesText.ReplaceAllString(settings, "") }

// HasHashes reports whether such a text has a mask that hashes.
func HasHashes(settings string) bool {
	return fingerprintText.MatchString(strings.TrimSuffix(rulesText.FindString(settings), ")"))
}

// WithRulesOf returns a table that has t's keys and the rules in such a text. It serves only for View, Filters and CheckFilter.
func (t *Table) WithRulesOf(settings string, secret Secret, hashesAsWritten bool) (_ *Table, err error) {
	w := &withholding{guarding: fields{}, kept: fields{}, optional: fields{}, secret: secret}
	w.asWritten.Store(hashesAsWritten)
	for rest := RulesOf(settings); rest != "" && err == nil; {
		switch rule := firstRule.FindStringSubmatch(rest); {
		case rule == nil:
			w.where, err = parseCondition(strings.TrimPrefix(rest, "where "))
			w.texts, rest = append(w.texts, rest), ""
		case rule[1] != "":
			w.root.onlyKept, w.texts, rest = true, append(w.texts, rule[1]), rest[len(rule[0]):]
		default:
			err, rest = w.add(rule[3], action(rule[2])), rest[len(rule[0]):]
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the earlier rules of the table %s: %w", t.Name, err)
	}
	if w.settings() != rulesText.FindString(settings) || len(w.texts) > 0 && len(secret) < minMaskKeyBytes {
		return nil, ErrOtherSecret
	}
	was := &Table{Name: t.Name, Position: t.Position, Prefix: t.Prefix, Separator: t.Separator, pattern: t.pattern, withheld: w,
		fields: t.fields, unused: t.unused, whereFields: t.fieldsReadBy(w)}
	was.withholdsStrays.Store(t.withholdsStrays.Load())
	return was, nil
}

// Beyond returns a table whose View takes out of an earlier one's what t omits or masks besides, or nil if t has no such rule.
func (t *Table) Beyond(earlier *Table) *Table {
	if !t.Withholds() || t.withheld.root.members == nil && !t.withheld.root.onlyKept {
		return nil
	}
	w := &withholding{root: *t.withheld.root.beyond(&earlier.withheld.root), texts: t.withheld.texts, secret: t.withheld.secret}
	w.asWritten.Store(t.withheld.asWritten.Load())
	return &Table{Name: t.Name, withheld: w}
}

// beyond keeps the fields to which an earlier rule has given the same mask, since a hash must not be hashed again.
func (r *rule) beyond(earlier *rule) *rule {
	if earlier == nil || r.action == omit {
		return r
	}
	rest := &rule{action: r.action, onlyKept: r.onlyKept}
	if r.action != "" && r.action == earlier.action {
		rest.action = keep
	}
	if r.members != nil {
		rest.members = map[string]*rule{}
	}
	for name, member := range r.members {
		rest.members[name] = member.beyond(earlier.members[name])
	}
	return rest
}

// Faults returns what would stop a sink at one table's rows, or let a misspelt rule leak them.
func (c *Check) Faults(t *Table) []string {
	n := c.tables[t.Position]
	faults := n.shown
	if !n.spelling.Proved() {
		faults = append(faults, n.spelling.Doubt())
	}
	if err := t.CheckNew(); err != nil {
		faults = append(faults, err.Error())
	}
	return faults
}

// Count returns how many of a table's rows its where takes, and how many it leaves out.
func (c *Check) Count(t *Table) (taken, leftOut int) {
	return c.tables[t.Position].rows, c.tables[t.Position].filtered
}

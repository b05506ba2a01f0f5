package tables

import (
	"slices"
	"strings"
)

// LiftedRule returns a rule by which one table could show what another withholds, or "" if there is none.
// Each table is given as a text that begins with its Settings.
func LiftedRule(was, is string) string {
	before, after := splitRules(was), splitRules(is)
	for _, rule := range before {
		verb, field, _ := strings.Cut(rule, " ")
		if verb != "keep" && !slices.Contains(after, rule) && (verb == "where" || !slices.Contains(after, "omit "+field)) {
			return rule
		}
	}
	for _, rule := range after { // Beside a keep, a mask shows its field too.
		verb, field, _ := strings.Cut(rule, " ")
		if verb != "omit" && verb != "where" && slices.Contains(before, "omit the rest") && !slices.Contains(before, rule) && !slices.Contains(before, "keep "+field) {
			return rule
		}
	}
	return ""
}

func splitRules(settings string) (rules []string) {
	for rest := RulesOf(settings); rest != ""; {
		rule := firstRule.FindString(rest)
		if rule == "" { // The where is last.
			return append(rules, rest)
		}
		rules, rest = append(rules, strings.TrimSuffix(rule, "; ")), rest[len(rule):]
	}
	return rules
}

package opensearch

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// kinds are the values of match_mapping_type.
var kinds = []string{"string", "date", "long", "double", "boolean", "object"}

// usersRule returns the first dynamic template of the user's that may choose the type of a new field of some kind, or nil.
func (m mapping) usersRule(path, kind string) object {
	for name, rule := range m.rules() {
		if !strings.HasPrefix(name, ownTemplatePrefix) && mayMatch(rule, path, kind) {
			return rule
		}
	}
	return nil
}

// hasRuleFor reports whether a dynamic template may give a type to a new field, or to one within it.
func (m mapping) hasRuleFor(path string) bool {
	for name, rule := range m.rules() {
		if !strings.HasPrefix(name, untypedTemplate) && slices.ContainsFunc(kinds, func(kind string) bool { return mayMatch(rule, path, kind) }) {
			return true
		}
	}
	return false
}

// rules yields the dynamic templates in order, with their names.
func (m mapping) rules() iter.Seq2[string, object] {
	return func(yield func(string, object) bool) {
		for _, template := range m.Templates {
			for name, rule := range template {
				if rule, _ := rule.(object); !yield(name, rule) {
					return
				}
			}
		}
	}
}

// settingOf returns a setting of the fields that a dynamic template makes, as text.
func settingOf(rule object, name string) string {
	definition, _ := rule["mapping"].(object)
	return fmt.Sprint(definition[name])
}

// compiled has each pattern of a template as a *regexp.Regexp, which is nil if only Java can read it.
var compiled sync.Map

func compile(pattern string, isRegex bool) *regexp.Regexp {
	if !isRegex {
		pattern = strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, "(?s:.*)")
	}
	known, found := compiled.Load(pattern)
	if !found {
		known, _ = regexp.Compile("^(?:" + pattern + ")$")
		compiled.Store(pattern, known)
	}
	return known.(*regexp.Regexp)
}

// mayMatch applies the conditions of a dynamic template. It passes over a regular expression that only Java can read.
func mayMatch(rule object, path, kind string) bool {
	if wanted := rule["match_mapping_type"]; wanted != nil && wanted != "*" && wanted != kind {
		return false
	}
	name := lastName(path)
	for condition, text := range map[string]string{"match": name, "unmatch": name, "path_match": path, "path_unmatch": path} {
		pattern, given := rule[condition].(string)
		if !given {
			continue
		}
		excludes := strings.HasSuffix(condition, "unmatch")
		if re := compile(pattern, rule["match_pattern"] == "regex"); re != nil && re.MatchString(text) == excludes {
			return false
		}
	}
	return true
}

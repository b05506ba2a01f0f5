package opensearch

import (
	"regexp"
	"strings"
)

// userMaps reports whether a dynamic template of the user's may choose the type of a new field. The kind is a match_mapping_type.
func (m mapping) userMaps(path, kind string) bool {
	for _, template := range m.Templates {
		for name, rule := range template {
			if rule, _ := rule.(object); !strings.HasPrefix(name, ownTemplatePrefix) && mayMatch(rule, path, kind) {
				return true
			}
		}
	}
	return false
}

// mayMatch applies the conditions of a dynamic template. It passes over a regular expression that only Java can read.
func mayMatch(rule object, path, kind string) bool {
	name := path[strings.LastIndexByte(path, '.')+1:]
	for condition, text := range map[string]string{"match": name, "unmatch": name, "path_match": path, "path_unmatch": path} {
		pattern, given := rule[condition].(string)
		if !given {
			continue
		}
		if rule["match_pattern"] != "regex" {
			pattern = strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, "(?s:.*)")
		}
		excludes := strings.HasSuffix(condition, "unmatch")
		if matches, err := regexp.MatchString("^(?:"+pattern+")$", text); err == nil && matches == excludes {
			return false
		}
	}
	wanted := rule["match_mapping_type"]
	return wanted == nil || wanted == "*" || wanted == kind
}

package outside

import (
	"regexp"
	"strings"
)

var (
	columnDefinition = regexp.MustCompile(`\b(\w+): (["']?)((?:text|bigint|double|boolean|date|json|timestamp|decimal)\b(?:\([^)]*\))?)([^,}\n]*)`)
	columnsSetting   = regexp.MustCompile(`(\n +)?columns:`)
)

// Sparse returns a tables file in which every column may be null beside any field, unless it is "not null".
// It is for the tests whose rows have only the fields that they are about.
func Sparse(file string) string {
	file = columnDefinition.ReplaceAllStringFunc(file, func(column string) string {
		if strings.HasPrefix(column, "value: ") || strings.Contains(column, " null") {
			return column
		}
		return columnDefinition.ReplaceAllString(column, "$1: $2$3 null$4")
	})
	return columnsSetting.ReplaceAllStringFunc(file, func(setting string) string {
		if indent, onALine := strings.CutSuffix(setting, "columns:"); onALine && indent != "" {
			return indent + "unused: [value]" + setting
		}
		return "unused: [value], " + setting
	})
}

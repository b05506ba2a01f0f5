package tables

import (
	"fmt"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// bareTag finds each "!" that may be an empty tag, of which the parser keeps no sign.
var bareTag = regexp.MustCompile(`!([\s\x{85}\x{2028}\x{2029}]|$)`)

var standardTags = []string{"!!str", "!!seq", "!!map", "!!null", "!!int", "!!float", "!!bool"}

// refuseTags fails if YAML would take the start of a value for a tag, and drop it. That would reverse a filter.
// It gives each empty tag a name, so that the parser itself says which signs are tags.
func refuseTags(text []byte) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(bareTag.ReplaceAll(text, []byte("!x$1")), &document); err != nil {
		return err
	}
	for nodes := document.Content; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Content...) {
		if n := nodes[0]; n.Style&yaml.TaggedStyle != 0 && !slices.Contains(standardTags, n.Tag) {
			return fmt.Errorf(`line %d: YAML would drop the "!" that begins this value, so put it in single quotes`, n.Line)
		}
	}
	return nil
}

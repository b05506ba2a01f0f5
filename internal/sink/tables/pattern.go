package tables

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A pattern is the parts of a table's keys, between their separators. It is nil
// for a table that takes every key with its prefix.
type pattern []part

// A part is fixed text, and then perhaps a placeholder for at least one more byte.
type part struct {
	text string
	// name is the placeholder's, or empty if there is none.
	name string
	// numeric limits it to digits. If width is not zero there are exactly that many.
	numeric bool
	width   int
}

var partSyntax = regexp.MustCompile(`^([^{}]*)(?:\{(\w+)(:digits|:0[1-9][0-9]?)?\})?$`)

// parsePattern also returns what comes before the first placeholder.
func parsePattern(text, separator string) (p pattern, prefix string, _ error) {
	prefix, _, _ = strings.Cut(text, "{")
	for _, piece := range splitOutsideBraces(text, separator) {
		found := partSyntax.FindStringSubmatch(piece)
		if found == nil {
			return nil, "", fmt.Errorf("the pattern has %q, and each part between %q must be text, {NAME}, {NAME:digits} or, for eight digits, {NAME:08}", piece, separator)
		}
		next := part{text: found[1], name: found[2], numeric: found[3] != ""}
		next.width, _ = strconv.Atoi(strings.TrimPrefix(found[3], ":"))
		if next.name != "" && p.find(next.name) >= 0 {
			return nil, "", fmt.Errorf("the pattern has {%s} twice", next.name)
		}
		p = append(p, next)
	}
	return p, prefix, nil
}

// splitOutsideBraces lets the separator be a colon, or a letter of a placeholder's name.
func splitOutsideBraces(text, separator string) (pieces []string) {
	for piece := range strings.SplitSeq(text, separator) {
		if last := len(pieces) - 1; last >= 0 && strings.Count(pieces[last], "{") > strings.Count(pieces[last], "}") {
			pieces[last] += separator + piece
		} else {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// find returns the index of a placeholder's part, or -1.
func (p pattern) find(name string) int {
	return slices.IndexFunc(p, func(at part) bool { return at.name == name })
}

func (p pattern) matches(key []byte, separator string) bool {
	for i, at := range p {
		piece, rest, more := bytes.Cut(key, []byte(separator))
		if !at.matches(piece) || more != (i < len(p)-1) {
			return false
		}
		key = rest
	}
	return true
}

func (p part) matches(piece []byte) bool {
	rest, ok := bytes.CutPrefix(piece, []byte(p.text))
	if !ok || (p.name == "") != (len(rest) == 0) {
		return false
	}
	_, other := cutDigits(rest)
	return !p.numeric || len(other) == 0 && (p.width == 0 || p.width == len(rest))
}

// overlaps reports whether one key might match both patterns, which have the same separator.
func (p pattern) overlaps(other pattern) bool {
	return slices.EqualFunc(p, other, func(a, b part) bool {
		switch {
		case a.name == "":
			return b.matches([]byte(a.text))
		case b.name == "":
			return a.matches([]byte(b.text))
		}
		return strings.HasPrefix(a.text, b.text) || strings.HasPrefix(b.text, a.text)
	})
}

// shape leaves out the placeholders' names, which have no say in which keys match.
func (p pattern) shape(separator string) string {
	var pieces []string
	for _, at := range p {
		switch {
		case at.width > 0:
			at.text += fmt.Sprintf("{:0%d}", at.width)
		case at.numeric:
			at.text += "{:digits}"
		case at.name != "":
			at.text += "{}"
		}
		pieces = append(pieces, at.text)
	}
	return strings.Join(pieces, separator)
}

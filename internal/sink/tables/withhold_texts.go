package tables

import (
	"errors"
	"regexp"
)

var errEncodedObject = errors.New("a path of its table's omit or mask runs into an object that has been stored as text; store it as an object, or omit or mask that whole text")

// encodedObject matches the start of an object, or an array of them, however often that has been put in quotes.
var encodedObject = regexp.MustCompile(`^[\s\\"\[]*\{`)

// meetsEncodedObject reports whether a text on the way to one of r's fields may hold that field, as a column of a CSV file does.
func (r *rule) meetsEncodedObject(raw []byte) (met bool) {
	if r == nil || r.action != "" || r.onlyKept { // Keep sends no text that lies on its paths.
		return false
	}
	if raw[0] == '"' {
		return encodedObject.Match(unquote(raw))
	}
	eachChild(raw, func(name []byte, element int, value []byte) {
		inner := r
		if element == 0 {
			inner = r.members[string(name)]
		}
		met = met || inner.meetsEncodedObject(value)
	})
	return met
}

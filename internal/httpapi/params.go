package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Params are the named inputs of a request. Ask for each one that the endpoint
// knows, then check Err before using any:
//
//	p := httpapi.Query(r)
//	from, hasFrom := p.Timestamp("from")
//	keys, partition := p.KeyFilter()
//	if err := p.Err(); err != nil {
//		return err
//	}
type Params struct {
	values map[string][][]byte // Text from a query, JSON from a body.
	isJSON bool
	asked  map[string]bool
	err    error
}

// Query reads the request's query string.
func Query(r *http.Request) *Params {
	p := &Params{values: map[string][][]byte{}, asked: map[string]bool{}}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		p.Fail("malformed query: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, v := range query[name] {
			p.add(name, []byte(v))
		}
	}
	return p
}

// Body reads the request's body, a JSON object of at most maxBytes. The
// request may have no query. A field that is null counts as left out.
func Body(w http.ResponseWriter, r *http.Request, maxBytes int64) *Params {
	p := &Params{values: map[string][][]byte{}, asked: map[string]bool{}, isJSON: true}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBytes))
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge:
		p.err = Errorf(http.StatusRequestEntityTooLarge, "too_large", "the body is over the limit of %d bytes", maxBytes)
	case err != nil:
		p.Fail("cannot read the body: %v", err)
	default:
		p.err = Query(r).Err()
		p.addFields(bytes.TrimPrefix(body, []byte("\ufeff"))) // Some editors begin a file with a byte order mark.
	}
	return p
}

func (p *Params) addFields(body []byte) {
	dec := json.NewDecoder(bytes.NewReader(body))
	// Decoding would turn invalid UTF-8 into other characters, and so other keys.
	if open, _ := dec.Token(); open != json.Delim('{') || !json.Valid(body) || !utf8.Valid(body) {
		p.Fail("the body must be one JSON object, in UTF-8")
		return
	}
	for dec.More() {
		var value json.RawMessage
		name, err := dec.Token()
		if err != nil || dec.Decode(&value) != nil {
			p.Fail("the body must be one JSON object")
			return
		}
		p.add(name.(string), value)
	}
}

func (p *Params) add(name string, value []byte) {
	p.values[name] = append(p.values[name], value)
}

// Fail makes Err a 400 with this message, unless something failed earlier.
func (p *Params) Fail(format string, args ...any) {
	if p.err == nil {
		p.err = BadRequest(format, args...)
	}
}

// Err names an input that nobody asked for, or else the first mistake.
func (p *Params) Err() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		switch {
		case p.asked[name]:
		case p.isJSON:
			return BadRequest("unknown field %q", name)
		default:
			return BadRequest("unknown parameter %q", name)
		}
	}
	return p.err
}

// Require fails unless each name is given, as NAME or NAME_base64.
func (p *Params) Require(names ...string) {
	for _, name := range names {
		if !p.given(name) && !p.given(name+base64Suffix) {
			p.Fail("%q is required", name)
		}
	}
}

func (p *Params) given(name string) bool {
	v := p.values[name]
	return len(v) > 0 && (!p.isJSON || string(v[0]) != "null")
}

// raw returns an input that takes one value.
func (p *Params) raw(name string) ([]byte, bool) {
	values := p.repeated(name)
	if len(values) == 0 {
		return nil, false
	}
	if len(values) > 1 {
		p.Fail("%q is given more than once", name)
	}
	return values[0], p.given(name)
}

func (p *Params) repeated(name string) [][]byte {
	p.asked[name] = true
	return p.values[name]
}

// String returns an input, and whether it was given.
func (p *Params) String(name string) (s string, given bool) {
	v, given := p.raw(name)
	if !p.isJSON {
		return string(v), given
	}
	if given && json.Unmarshal(v, &s) != nil {
		p.Fail("%q must be a string", name)
	}
	if strings.ContainsRune(s, utf8.RuneError) && hasLoneSurrogate(v) {
		p.Fail("%q has half of a surrogate pair, which is not text", name)
	}
	return s, given
}

// Strings returns a field of the body that is an array of strings.
func (p *Params) Strings(name string) (list []string) {
	if v, given := p.raw(name); given && json.Unmarshal(v, &list) != nil {
		p.Fail("%q must be an array of strings", name)
	}
	return list
}

// Uints returns a field of the body that is an array of whole numbers.
func (p *Params) Uints(name string) (list []uint64) {
	if v, given := p.raw(name); given && json.Unmarshal(v, &list) != nil {
		p.Fail("%q must be an array of whole numbers, not below zero", name)
	}
	return list
}

// escape matches one escape of a JSON string. Its group is set for half of a surrogate pair, which decoding would turn into another character.
var escape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f])|\\.`)

func hasLoneSurrogate(quoted []byte) bool {
	for {
		at := escape.FindSubmatchIndex(quoted)
		if at == nil || at[2] >= 0 {
			return at != nil
		}
		quoted = quoted[at[1]:]
	}
}

// Bool returns an input that is true or false, and false if it is left out.
func (p *Params) Bool(name string) bool {
	v, given := p.raw(name)
	if given && string(v) != "true" && string(v) != "false" {
		p.Fail("%q must be true or false", name)
	}
	return string(v) == "true"
}

// Uint returns a whole number, and whether it was given.
func (p *Params) Uint(name string) (n uint64, given bool) {
	v, given := p.raw(name)
	if !given {
		return 0, false
	}
	n, err := strconv.ParseUint(string(v), 10, 64)
	if err != nil {
		p.Fail("%q must be a whole number, not below zero", name)
	}
	return n, true
}

// Timestamp returns a decimal timestamp or RFC 3339 time, and whether it was
// given. A JSON number is refused, since it may have been rounded on its way.
func (p *Params) Timestamp(name string) (ts timestamp.TS, given bool) {
	s, given := p.String(name)
	if !given {
		return 0, false
	}
	ts, err := timestamp.Parse(s)
	if err != nil {
		p.Fail("%s: %v", name, err)
	}
	return ts, true
}

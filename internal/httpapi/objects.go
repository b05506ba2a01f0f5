package httpapi

import (
	"bytes"
	"encoding/json"
)

// Objects calls read for each object of a JSON array, which may have at most limit. Each is read as strictly as a body.
func (p *Params) Objects(name string, limit int, read func(*Params)) {
	v, given := p.raw(name)
	if !given {
		return
	}
	dec := json.NewDecoder(bytes.NewReader(v))
	if open, _ := dec.Token(); open != json.Delim('[') {
		p.Fail("%q must be an array of objects", name)
	}
	for i := 0; p.err == nil && dec.More(); i++ {
		var text json.RawMessage
		switch {
		case i == limit:
			p.Fail("%q has over %d entries", name, limit)
		case dec.Decode(&text) != nil || text[0] != '{':
			p.Fail("%q must be an array of objects", name)
		default:
			entry := &Params{values: map[string][][]byte{}, asked: map[string]bool{}, isJSON: true}
			entry.addFields(text)
			read(entry)
			if err := entry.Err(); err != nil {
				p.Fail("%s[%d]: %v", name, i, err)
			}
		}
	}
}

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
)

// Changes are numbered. Each has a key of its own, spread evenly over the
// keyspace, and a value that begins with its number. So a reader can check one
// in a few nanoseconds, without a map.
const (
	keyPrefix  = "load/"
	digits     = 10
	keyspace   = 10_000_000_000
	keyStride  = 6_180_339_887 // Near the golden ratio, and prime to keyspace.
	valueBytes = 250
)

var filler = func() []byte {
	const letters = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	r, b := rand.New(rand.NewPCG(1, 2)), make([]byte, 64<<10)
	for i := range b {
		b[i] = letters[r.IntN(len(letters))]
	}
	return b
}()

func placeOf(id int) int { return id * keyStride % keyspace }

func fillerOf(id int) []byte {
	return filler[id*valueBytes%(len(filler)-valueBytes):][:valueBytes-digits]
}

func keyAt(place int) []byte { return fmt.Appendf(nil, "%s%0*d", keyPrefix, digits, place) }

func keyOf(id int) []byte { return keyAt(placeOf(id)) }

func valueOf(id int) []byte {
	return append(fmt.Appendf(make([]byte, 0, valueBytes), "%0*d", digits, id), fillerOf(id)...)
}

// number returns what b's digits say, or -1.
func number(b []byte) (n int) {
	for _, c := range b {
		if c < '0' || c > '9' {
			return -1
		}
		n = n*10 + int(c-'0')
	}
	return n
}

// errComplete ends a read that has had all that was written.
var errComplete = errors.New("every change has arrived")

// A checklist expects a run of changes, each once, in any order.
type checklist struct {
	first   int
	seen    []bool
	missing int
}

func newChecklist(first, n int) *checklist {
	return &checklist{first: first, seen: make([]bool, n), missing: n}
}

// tick returns the change's index in the run. With the last it returns errComplete.
func (c *checklist) tick(key, value []byte) (int, error) {
	place, ok := bytes.CutPrefix(key, []byte(keyPrefix))
	if !ok || len(place) != digits || len(value) != valueBytes {
		return 0, fmt.Errorf("%q = %q was never written", key, value)
	}
	id := number(value[:digits])
	i := id - c.first
	switch {
	case i < 0 || i >= len(c.seen) || number(place) != placeOf(id) || !bytes.Equal(value[digits:], fillerOf(id)):
		return 0, fmt.Errorf("%q = %q was not written since the feed's start", key, value)
	case c.seen[i]:
		return 0, fmt.Errorf("%q arrived twice", key)
	}
	c.seen[i] = true
	if c.missing--; c.missing == 0 {
		return i, errComplete
	}
	return i, nil
}

// verdict turns the error that ended a read into nil, if the read was complete.
func (c *checklist) verdict(err error) error {
	if errors.Is(err, errComplete) {
		return nil
	}
	return errors.Join(fmt.Errorf("%d of %d changes are missing", c.missing, len(c.seen)), err)
}

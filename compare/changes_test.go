package main

import (
	"errors"
	"testing"
)

func TestChecklistAcceptsEachChangeOnceInAnyOrder(t *testing.T) {
	list := newChecklist(10, 3)
	var err error
	for _, id := range []int{12, 10, 11} {
		if list.verdict(err) == nil {
			t.Fatalf("complete before change %d", id)
		}
		var i int
		if i, err = list.tick(keyOf(id), valueOf(id)); i != id-10 {
			t.Fatalf("change %d has index %d: %v", id, i, err)
		}
	}
	if err := list.verdict(err); err != nil {
		t.Fatal(err)
	}
}

func TestChecklistRejectsWhatWasNotWritten(t *testing.T) {
	flipped := valueOf(11)
	flipped[valueBytes-1] ^= 1
	for name, change := range map[string][2][]byte{
		"repeated":      {keyOf(10), valueOf(10)},
		"too early":     {keyOf(9), valueOf(9)},
		"too late":      {keyOf(12), valueOf(12)},
		"another's key": {keyOf(10), valueOf(11)},
		"flipped bit":   {keyOf(11), flipped},
		"cut short":     {keyOf(11), valueOf(11)[:5]},
	} {
		list := newChecklist(10, 2)
		if _, err := list.tick(keyOf(10), valueOf(10)); err != nil {
			t.Fatal(err)
		}
		if _, err := list.tick(change[0], change[1]); err == nil || errors.Is(err, errComplete) {
			t.Errorf("%s: accepted", name)
		}
	}
}

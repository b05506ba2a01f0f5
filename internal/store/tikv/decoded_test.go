package tikv

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestAPrewriteIsRefusedOrChargedForWhatItDecodesTo(t *testing.T) {
	const n, mutations, actions, chunks, trace, parents = 1 << 18, 2, 7, 100, 23, 1
	field := func(number protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
	}
	empties := func(number protowire.Number) []byte { return bytes.Repeat(field(number, nil), n) }
	// The decoder takes this field's tag for the end of a number that began before it. It then takes the
	// field's length for the tag of an unknown number, and the rest of the field for mutations.
	swallowed := field(3, append([]byte{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x00}, empties(mutations)...))
	prewrites := &kinds[kindOf(3)]
	for name, encoded := range map[string][]byte{
		"a packed list of actions":  field(actions, make([]byte, n)),
		"a packed list that grows":  slices.Concat(field(chunks, []byte{0}), field(chunks, make([]byte, n))),
		"a number that runs on":     slices.Concat(field(chunks, []byte{0x80}), swallowed),
		"a group with another end":  slices.Concat(protowire.AppendTag(protowire.AppendTag(nil, 1000, protowire.StartGroupType), 1001, protowire.EndGroupType), empties(mutations)),
		"a trace of empty spans":    field(contextField, field(trace, empties(parents))),
		"small contexts that merge": bytes.Repeat(field(contextField, field(trace, bytes.Repeat(field(parents, nil), 28))), n/28),
	} {
		charged, ok := prewrites.decodedBytes(encoded)
		if !ok {
			continue
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		c, _ := prewrites.decode(encoded) // What it refuses keeps nothing.
		runtime.GC()
		runtime.ReadMemStats(&after)
		if kept := int(after.HeapAlloc) - int(before.HeapAlloc); kept > charged {
			t.Errorf("%s was charged %d bytes, and keeps %d", name, charged, kept)
		}
		runtime.KeepAlive(c)
	}
}

package commitcall

import (
	"bytes"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func FuzzAPartThatDecodesIsEncodedAlike(f *testing.F) {
	anchors := [][]byte{[]byte("a"), []byte("m")}
	f.Add(AppendPart(nil, []byte{8, 7}, 5, 4, anchors, 1, []*kvrpcpb.Mutation{{Key: []byte("m"), Value: []byte("v")}, {Op: kvrpcpb.Op_Del, Key: []byte("n")}}))
	f.Add(AppendPart(nil, nil, 5, 4, anchors, 0, nil))
	f.Add(AppendPart(nil, nil, 5, 4, anchors, 2, nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		part, err := DecodePart(body)
		if err != nil {
			return
		}
		contextBytes, _, _, _ := MeasurePart(body)
		index := int(body[2+contextBytes+16])
		again := AppendPart(nil, body[2:2+contextBytes], 0, part.ForUpdateTs, part.Secondaries, index, part.Mutations)
		copy(again[2+contextBytes:], body[2+contextBytes:][:8])
		if !bytes.Equal(again, body) || !bytes.Equal(part.PrimaryLock, part.Secondaries[index]) {
			t.Errorf("%x was decoded as %v", body, part)
		}
	})
}

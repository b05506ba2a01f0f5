package sinks

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// discardsOf has the versions from one number up to another, both in the digest and as orders.
func discardsOf(by uint64, from, until int) *pb.SinkDiscards {
	d := &pb.SinkDiscards{By: by, Digest: make([]byte, sha256.Size)}
	for i := from; i < until; i++ {
		hash := sha256.Sum256(fmt.Append(nil, "key@", i))
		subtle.XORBytes(d.Digest, d.Digest, hash[:])
		d.Orders = append(d.Orders, hash[:])
	}
	return d
}

func TestOrdersPassOnlyIfTheyHaveEveryLostDiscard(t *testing.T) {
	for _, fate := range []string{"kept", "deleted", "deleted and carried"} {
		r := &pb.SinksRecord{}
		if err := Record(r, &pb.SinkReport{Name: "n", Process: "a", Destination: "x", Discarded: new(uint64(25)), Discards: discardsOf(25, 1, 90)}, noon); err != nil {
			t.Fatal(err)
		}
		if fate != "kept" {
			Delete(r, "n", 0)
		}
		if parent := r; fate == "deleted and carried" {
			r = &pb.SinksRecord{}
			Inherit(r, &pb.ArchiveOrigin{Carried: &pb.ArchiveCarried{Deleted: parent.Deleted}}, noon)
		}
		for why, c := range map[string]struct {
			discards *pb.SinkDiscards
			want     error
		}{
			"the same":                     {discardsOf(0, 1, 90), nil},
			"with as many more as may be":  {discardsOf(0, 0, pb.MaxSinkOrders), nil},
			"one replaced":                 {discardsOf(0, 0, 89), pb.ErrDiscardsLost},
			"one replaced by many":         {discardsOf(0, 2, pb.MaxSinkOrders), pb.ErrDiscardsLost},
			"later than the cluster knows": {&pb.SinkDiscards{By: 26, Digest: discardsOf(0, 1, 91).Digest}, nil},
		} {
			if err := Record(r, &pb.SinkReport{Name: "n", Destination: "x", Owned: new(uint64(10)), Discards: c.discards}, noon); !errors.Is(err, c.want) {
				t.Errorf("%s, %s: got %v, want %v", fate, why, err, c.want)
			}
			if err := Record(r, &pb.SinkReport{Name: "n", Process: why, State: pb.SinkFailed}, noon); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestNoNumberOfDeletionsLetsABackupFromBeforeADiscardPass(t *testing.T) {
	r := &pb.SinksRecord{}
	for i := range maxSinks + 2 {
		name := fmt.Sprint("n", i)
		if err := Record(r, &pb.SinkReport{Name: name, Process: "a", Destination: "x", Discarded: new(uint64(25)), Discards: discardsOf(25, 0, 1)}, noon); err != nil {
			t.Fatal(err)
		}
		Delete(r, name, 0)
	}
	for owned, want := range map[uint64]error{10: pb.ErrDiscardsLost, 30: nil} {
		if err := Record(r, &pb.SinkReport{Name: "n0", Destination: "x", Owned: &owned, Discarded: new(uint64)}, noon); !errors.Is(err, want) {
			t.Errorf("a destination that was last owned at %d: got %v, want %v", owned, err, want)
		}
	}
	if len(r.Deleted) > maxSinks {
		t.Errorf("control keeps %d deleted names", len(r.Deleted))
	}
}

package sinks

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// The reports have the time of each sink's last discard. That stops a restored destination for which records.go has no orders.
// Of the discards from before cluster version 4 they also have a count or a digest, by which the user's own list of those is checked.

// checkDiscards refuses the question of a destination that lacks a discard of which its name has told, before or since a deletion.
func checkDiscards(r *pb.SinksRecord, question, last *pb.SinkReport) error {
	err := compareDiscards(question, last)
	for _, deleted := range r.Deleted {
		// A destination whose owner started later has been judged already, or is a new one.
		predates := question.Owned != nil && *question.Owned < deleted.GetDiscarded()
		if predates && (deleted.Name == question.Name || deleted.Name == "" && last.GetDestination() == "") {
			err = cmp.Or(err, compareDiscards(question, deleted))
		}
	}
	return err
}

func compareDiscards(question, known *pb.SinkReport) error {
	switch {
	case question.Discarded != nil && *question.Discarded < known.GetDiscarded():
		return fmt.Errorf("%w that its sink had stored by %d", pb.ErrDiscardsLost, known.GetDiscarded())
	case question.Discarded != nil:
	case question.GivenUp != nil && *question.GivenUp < known.GetGivenUp():
		return fmt.Errorf("%w, and the orders repeat %d too few", pb.ErrDiscardsLost, known.GetGivenUp()-*question.GivenUp)
	case question.Discards != nil && question.Discards.By < known.GetDiscards().GetBy() && !accountsFor(question.Discards, known.Discards):
		return fmt.Errorf("%w, and the orders name other versions than were given up", pb.ErrDiscardsLost)
	}
	return nil
}

// accountsFor reports whether some of a question's orders make up the difference between two digests. It
// finds that by Gaussian elimination, so an order that is not among the known versions neither helps nor harms.
func accountsFor(question, known *pb.SinkDiscards) bool {
	byLength := map[int]*big.Int{}
	reduce := func(n *big.Int) *big.Int {
		for n.Sign() != 0 && byLength[n.BitLen()] != nil {
			n.Xor(n, byLength[n.BitLen()])
		}
		return n
	}
	for _, order := range question.Orders {
		n := reduce(new(big.Int).SetBytes(order))
		byLength[n.BitLen()] = n
	}
	difference := new(big.Int).SetBytes(question.Digest)
	return reduce(difference.Xor(difference, new(big.Int).SetBytes(known.Digest))).Sign() == 0
}

// keepDiscards lets the discards of a deleted name outlast it, since its destination's backups do. Beyond
// maxSinks of those, the oldest leave only their time, which then stands against every name that the cluster does not know.
func keepDiscards(r *pb.SinksRecord, last *pb.SinkReport) {
	if last.GetDiscarded() == 0 {
		return
	}
	r.Deleted = slices.DeleteFunc(r.Deleted, func(earlier *pb.SinkReport) bool { return earlier.Name == last.Name })
	r.Deleted = append(r.Deleted, &pb.SinkReport{Name: last.Name, Discarded: last.Discarded, GivenUp: last.GivenUp, Discards: last.Discards})
	if len(r.Deleted) > maxSinks {
		r.Deleted = slices.Replace(r.Deleted, 0, 2, &pb.SinkReport{Discarded: new(max(r.Deleted[0].GetDiscarded(), r.Deleted[1].GetDiscarded()))})
	}
}

// laterDiscards returns what is kept of two reports' discards.
func laterDiscards(report, last *pb.SinkReport) *pb.SinkDiscards {
	if report.Discards == nil || report.GetDiscarded() < last.GetDiscarded() {
		return last.GetDiscards()
	}
	return &pb.SinkDiscards{By: report.Discards.By, Digest: report.Discards.Digest}
}

package txn

import "testing"

// Two sharers that each took the other for the earlier one would wait for ever.
func TestAMergeDoesNotLowerTheStampOfADecidedPart(t *testing.T) {
	var left Table
	right := &Holder{ID: ID{Start: 10, Digest: noDigest}, minCommit: 11}
	left.holderLike(right).Learn(Status{MinCommit: 50, Decided: true, Commit: 50})
	if got := new(Range).lowestStamp(left.holderLike(right)); got != 50 {
		t.Errorf("a part that commits at 50 may commit at %d", got)
	}
}

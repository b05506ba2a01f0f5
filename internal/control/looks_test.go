package control

import "testing"

func TestALookThatFindsNoSuccessorDoesNotKeepAnUnreachedOracleInPlace(t *testing.T) {
	looks := 0
	for _, theirs := range []int{3, 0, 3, 3, 0, 0, 3} {
		looks = countLook(looks, 0, theirs)
	}
	if looks != 4 {
		t.Errorf("%d of four looks count", looks)
	}
	if looks = countLook(looks, 2, 3); looks != 0 {
		t.Errorf("%d looks count although the oracle has since heard enough", looks)
	}
}

package span

import "testing"

func TestSharesAddUpToOneOnlyIfTheirSpansTileTheKeys(t *testing.T) {
	h, p := []byte("h"), []byte("p")
	left, middle, right := Span{End: h}.Share(), Span{Start: h, End: p}.Share(), Span{Start: p}.Share()
	if left+middle+right != 1 || (Span{}).Share() != 1 {
		t.Error("the shares of a tiling do not add up to 1")
	}
	for _, sum := range []uint64{left + right, left + middle, middle + right, left + 2*middle + right} {
		if sum == 1 {
			t.Error("shares with a gap or an overlap add up to 1")
		}
	}
}

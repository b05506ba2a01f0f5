package timeline

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAClusterInheritsTheLossesInTheHistoryThatItIsGiven(t *testing.T) {
	parent := Lineage{&pb.Lineage{Ancestors: []*pb.Ancestor{{ClusterId: 1, Copied: true}}, SinksUnknownUntil: 15, Losses: []*pb.Loss{
		{Id: "before", From: 1, Until: 10}, {Id: "within", From: 5, Until: 15}, {Id: "after", From: 20, Until: 30},
	}}}
	child := Lineage{}.Inherit(parent.Heritage(10, 20)).Descend(&pb.Ancestor{ClusterId: 2}, 3)
	if losses := child.Unaccepted(0, timestamp.Max, nil); len(losses) != 1 || losses[0].Id != "within" {
		t.Errorf("it has the losses %v", losses)
	}
	if !child.DescendsFrom(1) || child.CopiedFrom(1) || child.Parent().ClusterId != 2 || child.SinksUnknownUntil != 15 {
		t.Errorf("its lineage is %v", child)
	}
}

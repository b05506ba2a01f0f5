package pdconn

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A fixedOracle gives the same answer whatever it is asked.
type fixedOracle struct {
	pdpb.PD_TsoClient
	answer []byte
}

func (fixedOracle) Send(*pdpb.TsoRequest) error { return nil }

func (o fixedOracle) Recv() (*pdpb.TsoResponse, error) {
	reply := new(pdpb.TsoResponse)
	return reply, codec{}.Unmarshal(o.answer, reply)
}

func FuzzAnOraclesAnswerIsRefusedOrGivesTheTimestampsUpToIt(f *testing.F) {
	answer, _ := (&pdpb.TsoResponse{Count: 3, Timestamp: &pdpb.Timestamp{Physical: 1 << 40, Logical: 2}}).Marshal()
	f.Add(answer, uint8(2))
	f.Fuzz(func(t *testing.T, answer []byte, more uint8) {
		oracle := fixedOracle{answer: answer}
		last, err := tsoStream{stream: oracle}.Recv(1 + int(more))
		if err != nil {
			return
		}
		reply, _ := oracle.Recv()
		first := last - timestamp.TS(more)
		if first == 0 || last < first || last.Time().UnixMilli() != reply.Timestamp.GetPhysical() || int64(last.Logical()) != reply.Timestamp.GetLogical() {
			t.Fatalf("the answer %v gave %d timestamps from %s", reply, 1+int(more), first)
		}
	})
}

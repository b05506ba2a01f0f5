package commitcall

import (
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// An Outcome says what became of a request. The body of a reply to a part is its commit timestamp in 8 bytes, or else
// a kvrpcpb.PrewriteResponse with the details.
type Outcome uint8

// These hold for the transaction's attempt, whatever has become of other copies of the part.
const (
	// Committed says that all parts have.
	Committed Outcome = 1
	// Dropped says that the attempt never will commit, for no fault of its own.
	Dropped Outcome = 2
	// Contended is Dropped because of other writers of a key.
	Contended Outcome = 3
)

// These say that this copy of the part has locked nothing.
const (
	// Misrouted has a region error. The part may be sent again.
	Misrouted Outcome = 4
	// Busy says that the store had no memory for the request. The part may be sent again.
	Busy Outcome = 5
	// Locked lists the locks that are in the way.
	Locked Outcome = 6
	// NoSession says that the store cannot reach the oracle just now.
	NoSession Outcome = 7
	// Conflict says that a key has been written since the transaction read.
	Conflict Outcome = 8
	// Overloaded says that the store or the cluster has no room for the transaction at present.
	Overloaded Outcome = 9
	// Restarted says that the cluster has restarted or been restored since the transaction began.
	Restarted Outcome = 10
	// TooOld says that the horizon has passed the transaction's reads.
	TooOld Outcome = 11
	// Refused says that no later attempt would fare better.
	Refused Outcome = 12
	// Forgotten also says that nothing can tell any more what an earlier copy did.
	Forgotten Outcome = 13
)

const (
	// Unknown says that the request may have had its effect. Send it again.
	Unknown Outcome = 0
	// Answered is for a read or a ping, and has TiKV's response.
	Answered Outcome = 14
)

// TiKV's protocol has only these words for some refusals.
const (
	RestartedText = "has restarted or been restored since the transaction began"
	horizonText   = "garbage-collection horizon"
)

// OutcomeOf tells what a reply to a part means. A store types its replies with it, and a writer those of a store that lacks this call.
func OutcomeOf(reply *kvrpcpb.PrewriteResponse) Outcome {
	switch e := reply.RegionError; {
	case reply.OnePcCommitTs != 0:
		return Committed
	case e.GetServerIsBusy() != nil:
		return Busy
	case e.GetRaftEntryTooLarge() != nil:
		return Forgotten
	case e != nil:
		return Misrouted
	case len(reply.Errors) == 0:
		return Unknown
	}
	// A refusal that lists locks may end with a conflict.
	for _, refusal := range reply.Errors {
		switch why := refusal.Retryable; {
		case refusal.Locked != nil:
		case refusal.Conflict != nil:
			return Conflict
		case why == "":
			return Refused
		case why == sequence.Dropped && reply.Errors[len(reply.Errors)-1].Retryable == sequence.Contended:
			return Contended
		case why == sequence.Dropped:
			return Dropped
		case why == sequence.Unavailable:
			return NoSession
		case strings.Contains(why, RestartedText):
			return Restarted
		case strings.Contains(why, horizonText):
			return TooOld
		default:
			return Overloaded
		}
	}
	return Locked
}

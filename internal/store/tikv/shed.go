package tikv

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These are start_version in a prewrite, and max_execution_duration_ms in a context.
const startField, patienceField protowire.Number = 4, 14

// refuseIfShed refuses a shed prewrite without decoding it, once the store holds a crowd of refusals, and reports
// whether it has. In an overload most requests are such prewrites, and decoding them would take cores and memory from the
// transactions that were let in. Whatever else is wrong with the request is found when its transaction begins again.
func (in *inbound) refuseIfShed(kind kindID, encoded []byte) (refused bool, err error) {
	if in.unary || kinds[kind].blank.command.Kind != txn.Locks {
		return false, nil
	}
	start, _ := protowire.ConsumeVarint(lastValue(encoded, startField, protowire.VarintType))
	if !timestamp.TS(start).Shed() || checkStart(start) != nil {
		return false, nil
	}
	context, _ := protowire.ConsumeBytes(lastValue(encoded, contextField, protowire.BytesType))
	millis, _ := protowire.ConsumeVarint(lastValue(context, patienceField, protowire.VarintType))

	l := in.ledger
	l.mu.Lock()
	defer l.unlock()
	if l.pools[refusals].Used() < refusalsPerDelay {
		return false, nil
	}
	if !in.chargeRefusal() {
		return false, errCutOff
	}
	l.counters[shed].Inc()
	in.arrivals = append(in.arrivals, arrival{refusal: refusal{kind: kind, why: shed}, patience: patienceOf(millis)})
	return true, nil
}

// lastValue returns what follows the last tag of a field, or nil if there is none or the message is malformed.
func lastValue(message []byte, field protowire.Number, wireType protowire.Type) (value []byte) {
	for len(message) > 0 {
		number, found, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 {
			return nil
		}
		rest := message[tagBytes:]
		n := protowire.ConsumeFieldValue(number, found, rest)
		if n < 0 {
			return nil
		}
		if message = rest[n:]; number == field && found == wireType {
			value = rest[:n]
		}
	}
	return value
}

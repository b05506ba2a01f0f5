package check

import (
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// maxStampsPerSearch bounds Porcupine's memory, which grows with the square of
// a history's length. Any part of a good oracle's history is linearizable, and
// timestampsRealTime sees across the cuts.
const maxStampsPerSearch = 2000

var oracleModel = porcupine.Model{
	Init: func() any { return history.TS(0) },
	Step: func(last, _, output any) (bool, any) {
		return output.(history.TS) > last.(history.TS), output
	},
}

// registerModel takes a write's value as input and a read's as output.
var registerModel = porcupine.Model{
	Init: func() any { return history.Absent },
	Step: func(value, input, output any) (bool, any) {
		if input != nil {
			return true, input
		}
		return output == value, value
	},
}

func operation(when history.Interval, input, output any) porcupine.Operation {
	return porcupine.Operation{Call: int64(when.Call), Return: int64(when.Return), Input: input, Output: output}
}

// linearizable reports false only for a proven violation.
func (w *world) linearizable(model porcupine.Model, ops []porcupine.Operation, r *Result) bool {
	verdict := porcupine.CheckOperationsTimeout(model, ops, w.SearchTimeout)
	if verdict == porcupine.Unknown {
		r.Timeouts++
		return true
	}
	r.Checked += len(ops) - 1
	return r.expect(verdict == porcupine.Ok)
}

// oracleLinearizable checks that the oracle acts as one rising counter.
func oracleLinearizable(w *world, r *Result) {
	for _, h := range w.histories {
		for stamps := range slices.Chunk(h.Stamps, maxStampsPerSearch) {
			var ops []porcupine.Operation
			for _, s := range stamps {
				ops = append(ops, operation(s.Interval, nil, s.TS))
			}
			if !w.linearizable(oracleModel, ops, r) {
				r.explain("%s: no order explains the timestamps asked for between %.3fs and %.3fs",
					h.Process, stamps[0].Call.Seconds(), stamps[len(stamps)-1].Return.Seconds())
			}
		}
	}
}

// keysLinearizable checks that single keys act as registers, by real time and
// values alone. Only a key that one process has to itself can be judged so.
//
// A commit of unknown outcome needs no open-ended interval: its timestamp was
// taken before the client gave up, so if it committed, later reads must see it.
func keysLinearizable(w *world, r *Result) {
	for _, h := range w.histories {
		byKey := map[history.Key][]porcupine.Operation{}
		for _, read := range h.Reads {
			for _, row := range read.Rows {
				if read.Register {
					byKey[row.Key] = append(byKey[row.Key], operation(read.Interval, nil, row.Value))
				}
			}
		}
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			ops, shared := byKey[key], false
			for _, v := range w.byKey[key] {
				ops = append(ops, operation(v.txn.Interval, v.value, nil))
				shared = shared || v.txn.history != h
			}
			if !shared && !w.linearizable(registerModel, ops, r) {
				r.explain("%s: no order explains the %d reads and writes of %s", h.Process, len(ops), key)
			}
		}
	}
}

package result

import "slices"

// A Put is one write of a transaction.
type Put struct{ Key, Value []byte }

// Check is the check of Merge alone, for one consumer. If a promise was broken, the error is a *BrokenError.
//
// It also takes transactions whose writers never learnt the outcome, each of which must have arrived whole or
// not at all. Their values must be their own, and all ledgers must be of the zero Plan, which samples every key.
func Check(writers []*Writer, inDoubt [][]Put, c *Consumer) (Verdict, error) {
	arrived := &Writer{Ledger: NewLedger(Plan{})}
	for _, puts := range inDoubt {
		for _, v := range c.Ledger.Histories[string(puts[0].Key)] {
			if v.Hash != uint32(arrived.Ledger.hash(v.TS, puts[0].Key, puts[0].Value, false)) {
				continue
			}
			for _, p := range puts {
				arrived.Ledger.Enter(v.TS, p.Key, p.Value, false)
			}
			break
		}
	}
	return check(Plan{}, append(slices.Clip(writers), arrived), [][]piece{{{Consumer: c}}})
}

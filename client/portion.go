package client

import "time"

const (
	// portionTime is how long a worker's program should take over one batch. That is well within maxAbsence, even if it slows down.
	portionTime = 5 * time.Second
	// A portion begins at one row or change, and grows by at most portionGrowth at a time.
	portionGrowth, maxPortion = 8, 1 << 20
)

// A portion cuts a worker's batches to the pace of its program. A node's batch has thousands of
// changes, so a program that is slow over each would count as hung, and so would every next owner.
type portion struct {
	limit int
	given int // The rows and changes of the last batch.
}

// took notes how long the program was away with the last batch.
func (p *portion) took(away time.Duration) {
	if p.given > 0 {
		p.limit = int(min(int64(p.given)*int64(portionTime)/int64(max(away, 1)), portionGrowth*int64(max(p.limit, 1)), maxPortion))
	}
	p.given = 0
}

// cut returns the beginning of b, and the rest or nil. The two share memory, so neither releases it.
func (p *portion) cut(b Batch) (Batch, *Batch) {
	rows, changes := b.Rows, b.run()
	for p.given = 0; len(rows) > 0 || !changes.empty(); p.given++ {
		switch {
		case p.given >= max(p.limit, 1):
			front := func(whole, rest Block) Block { return whole[: len(whole)-len(rest) : len(whole)-len(rest)] }
			head := Batch{Rows: front(b.Rows, rows), Changes: front(b.Changes, changes.changes), Before: front(b.Before, changes.before), History: b.History}
			b.Rows, b.Changes, b.Before, b.memory = rows, changes.changes, changes.before, nil
			return head, &b
		case len(rows) > 0:
			_, rows = rows.Cut()
		default:
			changes.cut()
		}
	}
	return b, nil
}

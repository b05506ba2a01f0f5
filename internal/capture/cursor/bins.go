package cursor

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// Partitions or slots share bins, if each would otherwise get fewer than minBinBlocks of a run.
	minBinBlocks = 4
	// A worker that has more than one in workerShare of the bins gains too little from them.
	workerShare = 4
)

// A division says how a spool keeps its readers' changes apart, so that each need not merge all the others' too.
// It follows the reader that has begun the spool. With one bin, the spool serves any reader of its keys.
type division struct {
	bins int
	// The keys fall into so many shares: the slots of a group if slots is set, and otherwise partitions.
	shares int
	slots  *Slots
	// maxMerged is the most bins that one reader may have, since a merge holds a block of each.
	maxMerged int
}

func (c *cursor) newDivision() division {
	most := max(c.source.maxSliceBytes()/(minBinBlocks*c.source.spoolBlockBytes()), 1)
	if c.req.Slots != nil && c.partitions() == 1 {
		d := division{bins: min(pb.GroupSlots, most), shares: pb.GroupSlots, slots: c.req.Slots}
		if own := max(len(d.binsOf(c)), 1); own <= d.bins/workerShare {
			d.maxMerged = 2 * own // The group's other workers have about as many.
			return d
		}
	}
	return division{bins: min(c.partitions(), most), shares: c.partitions(), maxMerged: 1}
}

func (d division) serves(c *cursor) bool {
	if d.slots == nil {
		return d.bins == 1 || d.shares == c.partitions()
	}
	return c.req.Slots != nil && c.partitions() == 1 && c.req.Slots.rule() == d.slots.rule() && len(d.binsOf(c)) <= d.maxMerged
}

func (d division) binOf(share uint32) int { return int(share) * d.bins / d.shares }

func (d division) binOfKey(key []byte) int {
	if d.slots != nil {
		return d.binOf(d.slots.Part.SlotOf(key))
	}
	return d.binOf(change.PartitionOf(key, uint32(d.shares)))
}

// binsOf returns the bins that have a reader's changes.
func (d division) binsOf(c *cursor) (bins []int) {
	switch {
	case d.bins == 1:
		return []int{0}
	case d.slots == nil:
		return []int{d.binOf(c.req.Partition.Index)}
	}
	for slot := range uint32(pb.GroupSlots) {
		if c.req.Slots.Mask>>slot&1 != 0 {
			bins = append(bins, d.binOf(slot))
		}
	}
	return slices.Compact(bins)
}

// sumsOfBatches returns, for each batch that a worker will cut from a slice, the sum of all the group's changes up
// to its end. If a batch ends inside a transaction, its sum has all of that transaction.
func (sp *spool) sumsOfBatches(q query, changes change.Block, end change.Position, batchBytes int) ([]change.Sum, error) {
	var ends []timestamp.TS
	for len(ends) == 0 || len(changes) > 0 {
		head, through := cutBatch(changes, end, batchBytes)
		ends, changes = append(ends, through.TS), changes[len(head):]
	}
	return sp.runs.Sums(q.after.TS, ends)
}

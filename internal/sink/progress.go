package sink

import (
	"encoding/json"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ProgressVersion is the version of Progress, and of the layout of every
// destination that stores one. One of earlierVersion is taken over: see upgrade.
//
// Within this version, a fact that is new must be a field whose absence means that it has not
// been recorded. If a build that does not know it could do harm, name it in Progress.Requires too.
const (
	ProgressVersion = 3
	earlierVersion  = 2
)

// Progress is what a sink keeps in its destination, for one partition.
type Progress struct {
	Version  int    `json:"version"`
	Owner    string `json:"owner"`    // The instance that may write.
	Settings string `json:"settings"` // What was asked of the feed and the destination.

	// Requires names what a build must know to go on from here.
	Requires []string `json:"requires,omitempty"`
	// TakenOver is the checkpoint at which the progress came from the earlier format. Up to there, discards and Unloaded are not recorded.
	TakenOver *client.Timestamp `json:"taken_over,omitempty"`

	// OwnerStarted is when that instance started, by the cluster's timestamps.
	OwnerStarted client.Timestamp `json:"owner_started,omitempty"`

	// Destination is random, and tells the cluster this destination from another.
	Destination string `json:"destination"`
	// Formerly is the id that the destination had until it was found to have been copied. It is kept until the cluster has the new id.
	Formerly string `json:"formerly,omitempty"`
	// Origin is the first id that it had, if that is no longer Destination.
	Origin string `json:"origin,omitempty"`
	// Discarded is when a commit last gave a change up. The cluster keeps it too, and so knows a backup from before.
	Discarded client.Timestamp `json:"discarded,omitempty"`
	// GivenUpDigest stands for the discards from before the cluster kept them, if an earlier release has recorded it. It is only read.
	GivenUpDigest []byte `json:"given_up_digest,omitempty"`
	// Repeating has, as KEY@TS, the discards that the user has named after a restore, and that it has yet to make again.
	Repeating []string `json:"repeating,omitempty"`
	// Renumbered rises when a destination with Needs.Numbered must begin a new sequence of numbers.
	Renumbered uint64 `json:"renumbered,omitempty"`
	// CorrectedBy is a time above the checkpoint by which the store had corrected what was given up, and
	// CorrectedIn is its history. A restore may lose those corrections alone.
	CorrectedBy client.Timestamp `json:"corrected_by,omitempty"`
	CorrectedIn string           `json:"corrected_in,omitempty"`

	// Schema may grow from one start to the next, as Settings may not.
	Schema
	// Since says where each table's changes begin, exclusive. For a table that was
	// added later, that is above Start.
	Since map[string]client.Timestamp `json:"since"`
	// Prefixes has those of the tables in Since. They outlast a table's place in Schema, which another partition may edit.
	Prefixes map[string]Escaped `json:"prefixes,omitempty"`
	// Unloaded lists the tables that were begun without a snapshot, and have not been sent since.
	Unloaded []string `json:"unloaded,omitempty"`
	// Snapshotted says that this is one of several partitions, and began with a snapshot.
	Snapshotted bool `json:"snapshotted,omitempty"`
	// Unswept lists the tables under whose prefixes a build of the earlier format may have skipped keys
	// without making dead letters of them. A resend takes a table off the list.
	Unswept []string `json:"unswept,omitempty"`
	// Readded lists the tables that a restored backup lacked when the sink found discards to repeat.
	Readded []string `json:"readded,omitempty"`
	// Outlived lists the tables that were copied on across a loss of ranges. They may have changes that the store has lost.
	Outlived []string `json:"outlived,omitempty"`
	// LostRanges is the last such loss.
	LostRanges *RangeLoss `json:"lost_ranges,omitempty"`
	// KnowsLosses says that those two account for every loss since Start. An earlier release may have passed one without a record.
	KnowsLosses bool `json:"knows_losses,omitempty"`
	// Blank lists the tables that were added, and have had no row or change yet.
	Blank []string `json:"blank,omitempty"`
	// Empty is the same for the tables of the first file. Those of a progress that has not recorded it count as having rows.
	Empty []string `json:"empty,omitempty"`
	// Unproved lists the tables whose withheld fields have yet to be found in a row. See spellingGuard.
	Unproved []string `json:"unproved,omitempty"`
	// Proving lists those of them whose rules this partition is about to fix.
	Proving []string `json:"proving,omitempty"`
	// Retired has what was read for the tables that have been dropped. The changes that their filters left out have been counted.
	Retired []Coverage `json:"retired,omitempty"`

	// Sweeps says how far this partition has carried out the Schema's Reloads. An order up to OrdersFrom was for an earlier destination.
	Sweeps     map[string]Sweep `json:"sweeps,omitempty"`
	OrdersFrom client.Timestamp `json:"orders_from,omitempty"`

	// Start is where the sink's changes begin, exclusive.
	Start client.Timestamp `json:"start"`
	// Checkpoint says that the destination holds all changes at or below it,
	// and unless Loading, all rows.
	Checkpoint client.Timestamp `json:"checkpoint"`
	// History is the checkpoint's. With it, a cluster that does not hold what the
	// destination was given refuses to go on.
	History string `json:"history,omitempty"`
	// Timeline and AllHeld are set if there are several partitions. In that timeline the
	// cluster held this position, and what every partition had at or below AllHeld.
	Timeline string           `json:"timeline,omitempty"`
	AllHeld  client.Timestamp `json:"all_held,omitempty"`
	// Excused is an acknowledgement that lay above the checkpoint, though the destination had lost nothing. See checkAcknowledged.
	Excused client.Timestamp `json:"excused,omitempty"`
	// Loading means that there are Loads to do, in their order. The first is in as far as LoadPlace.
	// All its keys up to LoadedThrough, inclusive, are in. One that an earlier release began is read in key order, and has only that.
	Loading       bool       `json:"loading,omitempty"`
	Loads         []Load     `json:"loads,omitempty"`
	LoadPlace     *LoadPlace `json:"load_place,omitempty"`
	LoadedThrough []byte     `json:"loaded_through,omitempty"`
	// Abandons tells a Writer that this commit gives the stored loads up, and does not finish them.
	Abandons bool `json:"-"`

	// Letters are the outstanding dead letters, in the feed's order.
	Letters []DeadLetter `json:"dead_letters,omitempty"`

	// Private belongs to the destination, which may set it as it commits. This package never reads it.
	// Its stored name is that of its first use, in PostgreSQL.
	Private json.RawMessage `json:"marks,omitempty"`
}

// LedgerID is for the progress of partition 0. Each split and each backup keeps those two fields.
func (p Progress) LedgerID() *client.SinkLedgerID {
	return &client.SinkLedgerID{Start: p.Start, Created: p.OrdersFrom}
}

// Covers reports whether the progress has passed a change. If a Writer is given
// such a change all the same, it is a dead letter that is being replayed.
// The tables that have no load are at the checkpoint even while others are loaded.
func (p Progress) Covers(set *tables.Set, c client.Change) bool {
	if c.TS > p.Checkpoint {
		return false
	}
	t := set.Lookup(c.Key)
	isReloads := t != nil && c.TS == p.Reloads[t.Name].At+1 && p.Reloading(t.Name)
	return !isReloads && (!p.Loading || !p.awaitsLoad(t))
}

// awaitsLoad reports whether a table is in one of the loads. It may be nil.
func (p Progress) awaitsLoad(t *tables.Table) bool {
	return t != nil && slices.ContainsFunc(p.Loads, func(l Load) bool { return slices.Contains(l.Tables, t.Name) })
}

// LoadsAhead returns the loads that have yet to pass the key of a dead letter.
func (p Progress) LoadsAhead(key []byte) []Load {
	if len(p.Loads) > 0 && p.loadHasPassed(key) {
		return p.Loads[1:]
	}
	return p.Loads
}

// RecordsDiscardsAbove reports whether every change above ts that was given up has a record.
func (p Progress) RecordsDiscardsAbove(ts client.Timestamp) bool {
	return p.Version == ProgressVersion && (p.TakenOver == nil || *p.TakenOver <= ts)
}

// Resending reports whether the rows that come next have been sent before.
func (p Progress) Resending() bool { return len(p.Loads) > 0 && p.Loads[0].Again }

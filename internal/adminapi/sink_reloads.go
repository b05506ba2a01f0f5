package adminapi

import (
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A SinkReload is an order to reload or to retire one table of a sink.
type SinkReload struct {
	// Ordered is when the cluster took the order, and identifies it.
	Ordered timestamp.TS `json:"ordered"`
	Table   string       `json:"table"`
	// Prefix limits it to some of the table's keys.
	Prefix []byte `json:"prefix_base64,omitempty"`
	// Rules, if not nil, describes what the table is to withhold from now on.
	Rules  *string `json:"rules,omitempty"`
	Retire bool    `json:"retire,omitempty"`
	// At is the timestamp after which a ledger has the order's effects, if they show in its bills.
	At timestamp.TS `json:"at,omitempty"`
	// FinishedBy lists the partitions that have carried it out.
	FinishedBy []uint32 `json:"finished_by,omitempty"`
	// Follows is the Ordered of the table's last earlier order that had an At, if the cluster has forgotten that one.
	Follows timestamp.TS `json:"follows,omitempty"`
	// Fingerprint is, with At, that of the secret by which the rules hash, if they do.
	Fingerprint string `json:"fingerprint,omitempty"`
	// Replaces has, with At, the rules that the table had before, if that has been recorded.
	Replaces *string `json:"replaces,omitempty"`
	// FirstCreated and LastCreated say, with At, when the ledger's partitions were created. They tell it from others of its name.
	FirstCreated timestamp.TS `json:"first_created,omitempty"`
	LastCreated  timestamp.TS `json:"last_created,omitempty"`
}

// A SinkLedgerID is what a ledger shares with its backups, its copies and its splits, and with no other of its name.
type SinkLedgerID struct {
	// Start is where the changes of partition 0 begin, and Created is when that partition was, if it has recorded that.
	Start   timestamp.TS `json:"start"`
	Created timestamp.TS `json:"created"`
}

// Encode returns nil for nil.
func (id *SinkLedgerID) Encode() *pb.SinkLedgerID {
	if id == nil {
		return nil
	}
	return &pb.SinkLedgerID{Start: uint64(id.Start), Created: uint64(id.Created)}
}

// SinkReloadOf undoes Encode.
func SinkReloadOf(o *pb.SinkReload) SinkReload {
	return SinkReload{
		timestamp.TS(o.Ordered), o.Table, o.Prefix, o.Rules, o.Retire, timestamp.TS(o.At), o.FinishedBy, timestamp.TS(o.Follows), o.Fingerprint,
		o.Replaces, timestamp.TS(o.FirstCreated), timestamp.TS(o.LastCreated),
	}
}

// Encode returns the order as nodes take it.
func (o SinkReload) Encode() *pb.SinkReload {
	return &pb.SinkReload{
		Ordered: uint64(o.Ordered), Table: o.Table, Prefix: o.Prefix, Rules: o.Rules, Retire: o.Retire,
		At: uint64(o.At), FinishedBy: o.FinishedBy, Follows: uint64(o.Follows), Fingerprint: o.Fingerprint,
		Replaces: o.Replaces, FirstCreated: uint64(o.FirstCreated), LastCreated: uint64(o.LastCreated),
	}
}

package adminapi

import "github.com/rangefeed/rangefeed/internal/timestamp"

// A SinkRecord is all that control knows of one sink, with its partitions.
type SinkRecord struct {
	Name string `json:"name"`
	// Paused is when it was told to pause, if it has not been resumed since.
	Paused timestamp.TS `json:"paused,omitempty"`
	// Revision counts the definitions that it has had, and is 0 if it has given none. Defined is when it gave the last.
	Revision uint64       `json:"revision"`
	Defined  timestamp.TS `json:"defined,omitempty"`
	// Settings are those that cannot change. Tables has the keys, rules and place of each table, and Columns the definition of each TABLE.COLUMN.
	Settings string            `json:"settings,omitempty"`
	Tables   map[string]string `json:"tables,omitempty"`
	Columns  map[string]string `json:"columns,omitempty"`
	// Discards is the number of versions that it has given up. LastReceipt is the last timestamp of the last period that has a receipt.
	Discards    int          `json:"discards"`
	LastReceipt timestamp.TS `json:"last_receipt,omitempty"`
	// Reloads are its orders to reload or retire a table, oldest first.
	Reloads []SinkReload `json:"reloads,omitempty"`

	Partitions []Sink     `json:"partitions"`
	Consumers  []Consumer `json:"consumers"`
}

// SinkRecords are those of some sinks, in the order of their names.
type SinkRecords struct {
	Now   timestamp.TS `json:"now"`
	Sinks []SinkRecord `json:"sinks"`
}

// IsAlive reports whether the sink's process still reports.
func (s Sink) IsAlive() bool {
	return s.State != "failed" && s.State != "stopped" && s.State != "finished" && s.State != SinkSilent
}

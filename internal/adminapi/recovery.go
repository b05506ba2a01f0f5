package adminapi

import (
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A RangeRecovery is the plan for the ranges that have lost their quorums, or the one that has been carried out.
type RangeRecovery struct {
	// Lost are the stores that it gives up, if it has any gap.
	Lost []uint64 `json:"lost,omitempty"`
	Gaps []Gap    `json:"gaps"`
	// Uncopied counts the ranges of earlier recoveries that take no writes until they have been copied to a second store.
	Uncopied int `json:"uncopied,omitempty"`
	Lineage
}

// A Gap is some keys that no range can serve. An empty End means no upper bound.
type Gap struct {
	Start []byte `json:"start_base64,omitempty"`
	End   []byte `json:"end_base64,omitempty"`
	// Store has the latest copy that is left. If it is 0 there is none, and the keys come back empty.
	Store uint64 `json:"store,omitempty"`
	// LastWrite and Bytes describe that copy, which may have other keys too.
	LastWrite timestamp.TS `json:"last_write,omitempty"`
	Bytes     uint64       `json:"bytes,omitempty"`
}

// A ControlRecovery is the plan for rebuilding control from the stores, or says that this has been done.
type ControlRecovery struct {
	Rebuilt bool `json:"rebuilt"`
	// Stores have offered their directories. Missing are the others that they know of, which would be given up.
	Stores  []OfferedStore `json:"stores,omitempty"`
	Missing []uint64       `json:"missing,omitempty"`
	// Captures are the capture nodes that have offered stamps from the log of decisions, which the stores may not have committed.
	Captures []string `json:"captures,omitempty"`
	// MissingCaptures were running while that log was on, and have made no offer. They would have to be given up.
	MissingCaptures []string `json:"missing_captures,omitempty"`
	// LostFrom is where the loss would begin.
	LostFrom timestamp.TS `json:"lost_from,omitempty"`
	// UnprovenFiles says that the plan needs the operator's word that each store's file named cluster belongs to its data.
	UnprovenFiles bool `json:"unproven_files,omitempty"`
	Restore
}

// UnprovenFilesAdvice is the way forward from a plan with UnprovenFiles.
const UnprovenFilesAdvice = "The stores' files named cluster are from before cluster version 3, so they do not show whether they belong to the data beside them. " +
	"If a store's data was put back without that file, stop the store, delete the file, and start it. Once all the files belong, confirm with --files-checked."

// MissingCapturesAdvice is the way forward from a plan with MissingCaptures.
func MissingCapturesAdvice(addresses []string) string {
	return "These capture nodes are MISSING, and may have delivered commits that no store has: " + strings.Join(addresses, ", ") + ". " +
		"Start them on their directories, with a --control that lists the new control nodes. If one is lost, or now runs at another address, " +
		"confirm with --lost-captures " + strings.Join(addresses, ",") + ". A commit that only a lost node had is rolled back, and its consumers must reload."
}

// An OfferedStore waits for control to be rebuilt.
type OfferedStore struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Written is about when its data was last written.
	Written timestamp.TS `json:"written"`
}

// JoinIDs lists stores as the flag --lost takes them.
func JoinIDs(ids []uint64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatUint(id, 10)
	}
	return strings.Join(texts, ",")
}

// Peers are the peer addresses of all control nodes.
type Peers struct {
	Peers []string `json:"peers"`
}

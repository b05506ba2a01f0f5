package adminapi

import "github.com/rangefeed/rangefeed/internal/httpapi"

// A Lineage says which cluster this one was restored from, if any, and which losses it has declared above the horizon.
type Lineage struct {
	ParentID uint64         `json:"parent_id,string,omitempty"`
	Losses   []httpapi.Loss `json:"losses,omitempty"`
}

// Restore is the reply to an operator's decision on copied directories.
type Restore struct {
	ClusterID uint64 `json:"cluster_id,string"`
	Lineage
}

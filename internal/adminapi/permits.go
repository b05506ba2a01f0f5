package adminapi

import "time"

// DefaultPermitTime is how long repair waits for a store that has a permit, unless its holder has asked for another time.
const DefaultPermitTime = 10 * time.Minute

// A Permit lets its holder stop one node. It lasts until the node has caught up after a planned stop, or has been replaced.
type Permit struct {
	// Role is "control", "store" or "capture".
	Role    string    `json:"role"`
	Address string    `json:"address"`
	Store   uint64    `json:"store,omitempty"`
	Holder  string    `json:"holder"`
	Granted time.Time `json:"granted"`
	// RepairAt is the time before which a store's replicas are not replaced, though it is down.
	RepairAt time.Time `json:"repair_at,omitzero"`
}

// Permits is the reply of POST /v1/permits.
type Permits struct {
	Permits []Permit `json:"permits"`
}

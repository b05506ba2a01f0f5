package adminapi

// A Build is a binary, and the nodes that run it.
type Build struct {
	// Release is empty, and the versions are 0, for stores that last started before there were cluster versions.
	Release string `json:"release"`
	// The binary supports the cluster versions from OldestVersion to NewestVersion.
	OldestVersion uint32 `json:"oldest_version"`
	NewestVersion uint32 `json:"newest_version"`
	// Nodes are the addresses of control nodes, stores and capture nodes, in order.
	Nodes []string `json:"nodes"`
}

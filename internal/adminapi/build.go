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

// Upgrade returns the newest cluster version that any node supports, and the nodes that do not.
func (s *Status) Upgrade() (newest uint32, pending []string) {
	newest = s.ClusterVersion
	for _, b := range s.Builds {
		newest = max(newest, b.NewestVersion)
	}
	for _, b := range s.Builds {
		if b.NewestVersion < newest {
			pending = append(pending, b.Nodes...)
		}
	}
	return newest, pending
}

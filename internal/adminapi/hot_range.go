package adminapi

// A HotRange makes its store much busier than the others, and no key would divide its requests.
type HotRange struct {
	Range             uint64 `json:"range"`
	RequestsPerSecond uint32 `json:"requests_per_second"`
	// OneKey says that most of them are for one key. Otherwise they keep moving on to new keys.
	OneKey bool `json:"one_key"`
}

// Why says why the range cannot be split, as a person reads it.
func (h HotRange) Why() string {
	if h.OneKey {
		return "most requests are for one key"
	}
	return "its keys come in order, as by time: begin them with a hash"
}

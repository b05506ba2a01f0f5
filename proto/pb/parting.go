package pb

// EveryPeer is the peer of a Parting that a store made as it stopped.
const EveryPeer = 0

// Returns counts the store's absences that have ended.
func (s *StoreInfo) Returns() uint64 {
	if s.Away {
		return s.Absences - 1
	}
	return s.Absences
}

package replica

// A set is some replicas, in the order in which they were added.
type set struct {
	bit            uint16
	members, spare []*replica
}

// setMaker returns a function that makes the sets of one host, each with its own bit of replica.sets.
func setMaker() func() set {
	next := uint16(1)
	return func() (s set) {
		if next == 0 {
			panic("replica: replica.sets needs more bits")
		}
		s.bit, next = next, next<<1
		return s
	}
}

func (s *set) add(r *replica) {
	if r.sets&s.bit == 0 {
		r.sets |= s.bit
		s.members = append(s.members, r)
	}
}

// keep visits the members, and removes those that it is not told to keep.
// The visitor may add members, which wait for the next call.
func (s *set) keep(visit func(*replica) bool) {
	visiting := s.members
	s.members, s.spare = s.spare, nil
	for _, r := range visiting {
		r.sets &^= s.bit
		if !r.gone && visit(r) {
			s.add(r)
		}
	}
	clear(visiting)
	s.spare = visiting[:0]
}

package version

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
)

// A State is one node's version. It is safe for concurrent use.
// The zero value supports what this binary does, and has no directory.
type State struct {
	supports Range
	save     func(Cluster) error
	saving   sync.Mutex
	synced   atomic.Uint32
}

// NewState returns the state of a node whose directory has the version synced.
// The function save must make a later version durable there. A zero range stands for Supported.
func NewState(supports Range, synced Cluster, save func(Cluster) error) *State {
	s := &State{supports: supports, save: save}
	s.synced.Store(uint32(synced))
	return s
}

// Supports returns the versions in which the node can run.
func (s *State) Supports() Range { return cmp.Or(s.supports, Supported()) }

// Active returns the newest version that the node may write or send. It is durable, and never falls.
// It may be below Supports until the cluster has admitted the node.
func (s *State) Active() Cluster { return Cluster(s.synced.Load()) }

// Raise syncs v, and then makes it active, unless a version as new already is.
func (s *State) Raise(v Cluster) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if v <= s.Active() {
		return nil
	}
	if err := s.Supports().Admit("this node", v); err != nil {
		return err
	}
	if s.save != nil {
		if err := s.save(v); err != nil {
			return fmt.Errorf("the disk is full or failing: %w", err)
		}
	}
	s.synced.Store(uint32(v))
	return nil
}

// Handshake returns what the node tells another.
func (s *State) Handshake() Handshake { return Handshake{s.Active(), s.Supports()} }

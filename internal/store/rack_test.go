package store_test

import "testing"

func TestStoresOnOneMachineAreOneRackByDefault(t *testing.T) {
	t.Parallel()
	s := start(t, 3)
	for _, n := range s.Stores {
		n.Stop()
		n.Rack = ""
		s.startNodes(n)
	}
	s.eventually("the three stores count as one rack", func() bool {
		status, err := s.admin.Status(s.ctx)
		return err == nil && status.Ready && status.Racks == 1
	})
}

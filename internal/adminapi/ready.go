package adminapi

import (
	"fmt"
	"slices"
	"strings"
)

// WhyNotReady says what keeps the ranges from being ready, or returns "" if nothing does.
func (s *Status) WhyNotReady() string {
	var more string
	if s.SharingRacks > 0 {
		more += fmt.Sprintf(", %d with two replicas in one rack", s.SharingRacks)
	}
	if s.SharingZones > 0 {
		more += fmt.Sprintf(", %d with two replicas in one zone", s.SharingZones)
	}
	if s.Behind > 0 {
		more += fmt.Sprintf(", %d with a replica that is behind", s.Behind)
	}
	if len(s.Unreached) > 0 {
		more += fmt.Sprintf("; control or a peer gets no answer from stores %v", s.Unreached)
	}
	if len(s.Damaged) > 0 {
		more += fmt.Sprintf("; stores %v are damaged", s.Damaged)
	}
	if slices.ContainsFunc(s.Stores, func(store Store) bool { return len(store.WaitsFor) > 0 }) {
		more += "; a restarted store waits for another"
	}
	if s.Restoring {
		more += "; `rangefeed restore` or `rangefeed standby` has begun to load a backup, and has not finished"
	}
	if nodes := s.DecisionLog.WaitsFor; len(nodes) > 0 {
		more += "; some commits are in doubt until the control node at " + strings.Join(nodes, " or ") + " answers the oracle: start it, on an empty directory if its own is lost"
	}
	if s.WritersWait != "" {
		more += "; " + s.WritersWait
	}
	if s.Leaderless == 0 && s.UnderReplicated == 0 && more == "" {
		return ""
	}
	return fmt.Sprintf("%d leaderless, %d under-replicated%s", s.Leaderless, s.UnderReplicated, more)
}

// DescribeRacks returns "" unless so few racks are up that the loss of one more could stop the feed.
func (s *Status) DescribeRacks() string {
	if s.Ranges == 0 || s.Racks >= 3 {
		return ""
	}
	return fmt.Sprintf("ONLY %d UP: replicas must share racks, and the loss of one more can stop the feed", s.Racks)
}

// DownControls describes each control node that does not count as up.
func (s *Status) DownControls() (down []string) {
	for _, c := range s.Controls {
		if c.Why != "" {
			down = append(down, fmt.Sprintf("%s (%s)", c.Address, c.Why))
		} else if !c.Up {
			down = append(down, c.Address)
		}
	}
	return down
}

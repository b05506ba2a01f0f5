package kafka

import "testing"

func TestCureIsWhatATopicLacksToKeepItsRecords(t *testing.T) {
	for _, c := range []struct {
		replicas int
		has      settings
		want     string
	}{
		{1, nil, "flush.messages=1"},
		{1, settings{flushSetting: "2", inSyncSetting: "2"}, "flush.messages=1"},
		{1, settings{flushSetting: "1", electionSetting: "true"}, ""},
		{2, settings{inSyncSetting: "2"}, "flush.messages=1"},
		{2, settings{flushSetting: "1", electionSetting: "true"}, "unclean.leader.election.enable=false"},
		{3, settings{inSyncSetting: "1", electionSetting: "true"}, "min.insync.replicas=2,unclean.leader.election.enable=false"},
		{3, settings{inSyncSetting: "1", flushSetting: "1"}, ""},
		{5, settings{inSyncSetting: "3", electionSetting: "false"}, ""},
	} {
		if got := c.has.cure(c.replicas).String(); got != c.want {
			t.Errorf("%d replicas with %s need %q, want %q", c.replicas, c.has, got, c.want)
		}
	}
}

package commitmodel

import (
	"flag"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the large worlds, which takes minutes")

var smallWorlds = map[string]World{
	"two sharers":        {Parts: 2, Sharers: 2, Faults: Faults{Breaks: 2, Split: true}},
	"merged sharers":     {Parts: 2, Sharers: 2, Faults: Faults{Freezes: 2}},
	"calm":               {Parts: 2, Fenced: 2, Timestamps: 2},
	"election":           {Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Elections: 1, Freezes: 1, Collections: 1}},
	"two elections":      {Parts: 2, Timestamps: 1, Faults: Faults{Elections: 2}},
	"cut off":            {Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Breaks: 1}, CutOff: true},
	"failover":           {Parts: 1, Fenced: 1, Timestamps: 1, Faults: Faults{Failover: true}},
	"split":              {Parts: 2, Timestamps: 1, Faults: Faults{Split: true, Freezes: 1}},
	"three parts":        {Parts: 3, Timestamps: 1, Faults: Faults{Freezes: 1}},
	"different lists":    {Parts: 2, Timestamps: 1, Faults: Faults{Elections: 1}, Lie: DifferentLists},
	"forged commit":      {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Freezes: 1, Collections: 1}, Lie: ForgedCommit},
	"rival":              {Parts: 2, Fenced: 1, Timestamps: 2, RivalKeys: 2},
	"rival and recovery": {Parts: 2, Timestamps: 2, Faults: Faults{Freezes: 1}, RivalKeys: 2},
	"blind":              {Parts: 2, Timestamps: 2, Faults: Faults{Freezes: 1}, RivalKeys: 1, Blind: true},
	"blind and failover": {Parts: 1, Timestamps: 1, Faults: Faults{Failover: true}, RivalKeys: 1, Blind: true},
}

var largeWorlds = map[string]World{
	"three sharers":            {Parts: 2, Sharers: 3},
	"three sharers of one key": {Parts: 1, Sharers: 3, Faults: Faults{Breaks: 2, Split: true}},
	"split and merged sharers": {Parts: 2, Sharers: 2, Faults: Faults{Breaks: 1, Freezes: 2, Split: true}},
	"collection":               {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Elections: 1, Freezes: 1, Collections: 1}},
	"broken sessions":          {Parts: 2, Fenced: 2, Timestamps: 2, Faults: Faults{Breaks: 2, Freezes: 1}, CutOff: true},
	"election":                 {Parts: 2, Fenced: 2, Timestamps: 2, Faults: Faults{Elections: 1, Collections: 1}},
	"two elections":            {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Elections: 2}},
	"failover":                 {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Failover: true}},
	"split":                    {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Split: true, Elections: 1, Breaks: 1}},
	"three parts":              {Parts: 3, Fenced: 1, Timestamps: 1, Faults: Faults{Elections: 1}},
	"different lists":          {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Elections: 1, Breaks: 1, Collections: 1}, Lie: DifferentLists},
	"forged commit":            {Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Elections: 1, Breaks: 1, Collections: 1}, Lie: ForgedCommit},
	"rival":                    {Parts: 2, Fenced: 2, Timestamps: 2, Faults: Faults{Breaks: 1}, RivalKeys: 2},
	"blind":                    {Parts: 2, Fenced: 2, Timestamps: 2, Faults: Faults{Freezes: 1, Collections: 1}, RivalKeys: 2, Blind: true},
	"blind and election":       {Parts: 2, Fenced: 1, Timestamps: 2, Faults: Faults{Elections: 1}, RivalKeys: 1, Blind: true},
	"blind and failover":       {Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Failover: true}, RivalKeys: 1, Blind: true},
}

// needs gives, for each rule, a world that is sound with it and the promise that breaks there without it.
var needs = map[Rule]struct {
	name   string
	world  World
	broken Promise
}{
	OnlyProposerVotes:     {"OnlyProposerVotes", smallWorlds["election"], Atomic},
	VoteCarriesFloor:      {"VoteCarriesFloor", smallWorlds["failover"], WatermarkFinal},
	UnvotedPartExpires:    {"UnvotedPartExpires", smallWorlds["cut off"], LocksEnd},
	StampNeedsRound:       {"StampNeedsRound", smallWorlds["failover"], RealTime},
	LateVotesAreDropped:   {"LateVotesAreDropped", smallWorlds["calm"], LocksEnd},
	StampPrecedesFence:    {"StampPrecedesFence", smallWorlds["calm"], WatermarkFinal},
	OnlySessionFences:     {"OnlySessionFences", smallWorlds["calm"], WatermarkFinal},
	ReadAwaitsSession:     {"ReadAwaitsSession", smallWorlds["calm"], WatermarkFinal},
	PublishAfterRaft:      {"PublishAfterRaft", smallWorlds["election"], OneOutcome},
	SealedPartHolds:       {"SealedPartHolds", smallWorlds["cut off"], WatermarkFinal},
	RollbackHoldsToTheEnd: {"RollbackHoldsToTheEnd", smallWorlds["election"], WatermarkFinal},
	BrokenSessionSeals:    {"BrokenSessionSeals", smallWorlds["cut off"], LocksEnd},
	NewTermSeals:          {"NewTermSeals", smallWorlds["two elections"], Atomic},
	QuestionSeals:         {"QuestionSeals", smallWorlds["cut off"], Atomic},
	BusyAnchorDefers:      {"BusyAnchorDefers", smallWorlds["cut off"], Atomic},
	AbsentAnchorIsBarred:  {"AbsentAnchorIsBarred", smallWorlds["cut off"], Atomic},
	DigestsMustMatch:      {"DigestsMustMatch", smallWorlds["different lists"], OneOutcome},
	UnsignedIsForeign:     {"UnsignedIsForeign", smallWorlds["forged commit"], WatermarkFinal},
	LeftoverLockIsSealed:  {"LeftoverLockIsSealed", smallWorlds["split"], LocksEnd},
	LocksExclude:          {"LocksExclude", smallWorlds["blind"], NoLostUpdate},
	NewerVersionBars:      {"NewerVersionBars", smallWorlds["rival"], NoLostUpdate},
	TwoPhaseLockHolds:     {"TwoPhaseLockHolds", smallWorlds["rival"], WatermarkFinal},
	BlindNeedsRollback:    {"BlindNeedsRollback", smallWorlds["blind"], Atomic},
	FindBySignature:       {"FindBySignature", smallWorlds["blind"], Atomic},
	FloorCoversVersion:    {"FloorCoversVersion", smallWorlds["blind and failover"], NoLostUpdate},

	SharersCommitInOrder:      {"SharersCommitInOrder", smallWorlds["two sharers"], KeyOrder},
	StampsAscend:              {"StampsAscend", smallWorlds["two sharers"], KeyOrder},
	VoidableCommitIsAwaited:   {"VoidableCommitIsAwaited", smallWorlds["two sharers"], KeyOrder},
	QuestionSealsWaitingStamp: {"QuestionSealsWaitingStamp", smallWorlds["two sharers"], LocksEnd},
	DecidedSharerHasItsStamp:  {"DecidedSharerHasItsStamp", smallWorlds["merged sharers"], LocksEnd},
}

func TestThePromisesHoldInSmallWorlds(t *testing.T) {
	t.Parallel()
	checkWorlds(t, smallWorlds)
}

func TestThePromisesHoldInLargeWorlds(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	checkWorlds(t, largeWorlds)
}

func checkWorlds(t *testing.T, worlds map[string]World) {
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := Check(w)
			if got.Broken != "" {
				t.Fatalf("the promise that %s is broken by:\n%s", got.Broken, strings.Join(got.Trace, "\n"))
			}
			// A protocol that never committed would keep every promise.
			if got.Committed == 0 || got.Aborted == 0 || w.RivalKeys+w.Sharers > 0 && got.BothCommitted == 0 {
				t.Errorf("some outcome is never reached: %+v", got)
			}
			t.Logf("%s: %d states", name, got.States)
		})
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for rule := noRule + 1; rule < endOfRules; rule++ {
		need, ok := needs[rule]
		if !ok {
			t.Fatalf("rule %d has no world that needs it", rule)
		}
		t.Run(need.name, func(t *testing.T) {
			t.Parallel()
			got := CheckWithout(need.world, rule)
			if got.Broken != need.broken || len(got.Trace) == 0 {
				t.Errorf("without %s, the broken promise is %q, want %q", need.name, got.Broken, need.broken)
			}
			t.Logf("the steps are:\n%s", strings.Join(got.Trace, "\n"))
		})
	}
}

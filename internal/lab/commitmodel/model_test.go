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

	"log":                         {Log: LogOn, Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Breaks: 1, Demotion: true}},
	"log and election":            {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{Elections: 1, Trim: true}},
	"log and failover":            {Log: LogOn, Parts: 1, Fenced: 1, Timestamps: 1, Faults: Faults{Failover: true, Elections: 1}},
	"log, two parts and failover": {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{Failover: true}},
	"log that switches":           {Log: LogSwitches, Parts: 2, Timestamps: 1, Faults: Faults{Freezes: 1}},
	"control set back":            {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{ColdStarts: 1, Elections: 1}},
	"two cold starts":             {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{ColdStarts: 2, Elections: 1}},
	"stores set back":             {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{StoresSetBack: true}},
	"copies":                      {Batches: 2, Faults: Faults{OldDisks: 2, Successors: 1}},
	"guards":                      {Log: LogOn, Guarded: true, Timestamps: 5, Slices: true, Brief: true},
	"guards, new leader":          {Log: LogOn, Guarded: true, Timestamps: 4, Faults: Faults{Elections: 1, Merges: 1}},
	"guards and gaps":             {Log: LogOn, Guarded: true, Timestamps: 5, Faults: Faults{Gaps: 1}},
	"guards, upgrade":             {Guarded: true, Timestamps: 5, Upgrade: true},
	"guards, late start":          {Log: LogOn, Guarded: true, Timestamps: 4, LateCapture: true},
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

	"log and failover":       {Log: LogOn, Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Failover: true, Elections: 1}},
	"log and collection":     {Log: LogOn, Parts: 2, Fenced: 2, Timestamps: 1, Faults: Faults{Elections: 1, Collections: 1, Trim: true}},
	"log and split":          {Log: LogOn, Parts: 2, Fenced: 1, Timestamps: 1, Faults: Faults{Split: true, Freezes: 1, Breaks: 1}},
	"log and rival":          {Log: LogOn, Parts: 2, Fenced: 1, Timestamps: 2, Faults: Faults{Breaks: 1}, RivalKeys: 2, Blind: true},
	"log that switches":      {Log: LogSwitches, Parts: 2, Timestamps: 1, Faults: Faults{Elections: 1, Failover: true}},
	"switch and cold start":  {Log: LogSwitches, Parts: 2, Timestamps: 1, Faults: Faults{Elections: 1, ColdStarts: 1}},
	"three cold starts":      {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{ColdStarts: 3, Elections: 2}},
	"control set back":       {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{ColdStarts: 1, Elections: 1, Freezes: 1}},
	"three parts set back":   {Log: LogOn, Parts: 3, Timestamps: 1, Faults: Faults{ColdStarts: 2}},
	"everything set back":    {Log: LogOn, Parts: 2, Timestamps: 1, Faults: Faults{ColdStarts: 1, StoresSetBack: true, Elections: 1}},
	"copies":                 {Batches: 3, Faults: Faults{OldDisks: 3, Successors: 3}},
	"guards":                 {Log: LogOn, Guarded: true, Timestamps: 5, Slices: true, Faults: Faults{Elections: 1, Merges: 1}},
	"guards and gaps":        {Log: LogOn, Guarded: true, Timestamps: 5, Faults: Faults{Elections: 1, Gaps: 1}},
	"guards from an upgrade": {Guarded: true, Timestamps: 5, Upgrade: true, LateCapture: true, Faults: Faults{Gaps: 1}},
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

	StampAwaitsSync:             {"StampAwaitsSync", smallWorlds["log, two parts and failover"], Atomic},
	FenceAwaitsSync:             {"FenceAwaitsSync", smallWorlds["log"], WatermarkFinal},
	SealedPartAsksLog:           {"SealedPartAsksLog", smallWorlds["log"], DeliveredCommits},
	QuestionBars:                {"QuestionBars", smallWorlds["log"], DeliveredCommits},
	QuestionAwaitsSync:          {"QuestionAwaitsSync", smallWorlds["log"], DeliveredCommits},
	DemotedOracleAnswers:        {"DemotedOracleAnswers", smallWorlds["log"], LocksEnd},
	QuestionAwaitsStart:         {"QuestionAwaitsStart", smallWorlds["log and failover"], DeliveredCommits},
	EpochStampsOwnStarts:        {"EpochStampsOwnStarts", smallWorlds["log and failover"], DeliveredCommits},
	OldStartIsDropped:           {"OldStartIsDropped", smallWorlds["log and election"], DeliveredCommits},
	TrimAwaitsParts:             {"TrimAwaitsParts", smallWorlds["log and election"], DeliveredCommits},
	ModeIsInTheLock:             {"ModeIsInTheLock", smallWorlds["log that switches"], Atomic},
	MixedVotesAreDropped:        {"MixedVotesAreDropped", smallWorlds["log that switches"], DeliveredCommits},
	LoggedVoteNeedsLog:          {"LoggedVoteNeedsLog", smallWorlds["log that switches"], Atomic},
	UnloggedVoteNeedsGap:        {"UnloggedVoteNeedsGap", smallWorlds["log that switches"], DeliveredCommits},
	EarlierVerdictIsUnsure:      {"EarlierVerdictIsUnsure", smallWorlds["control set back"], Atomic},
	UnsureStampIsHonoured:       {"UnsureStampIsHonoured", smallWorlds["control set back"], DeliveredCommits},
	UnsureVerdictNeedsLeader:    {"UnsureVerdictNeedsLeader", smallWorlds["control set back"], Atomic},
	AnchorWithoutVerdictDefers:  {"AnchorWithoutVerdictDefers", smallWorlds["control set back"], DeliveredCommits},
	LoggedCommitIsToldAfterRaft: {"LoggedCommitIsToldAfterRaft", largeWorlds["control set back"], Atomic},
	UnsureStampNeedsAll:         {"UnsureStampNeedsAll", smallWorlds["stores set back"], Atomic},
	FirstAnchorDecides:          {"FirstAnchorDecides", smallWorlds["two cold starts"], Atomic},
	RefusalIsToldAfterRaft:      {"RefusalIsToldAfterRaft", smallWorlds["two cold starts"], Atomic},
	BatchNeedsTwoDisks:          {"BatchNeedsTwoDisks", smallWorlds["copies"], DecisionsLast},
	SuccessorSeals:              {"SuccessorSeals", smallWorlds["copies"], OneDecision},
	SuccessorReadsTwo:           {"SuccessorReadsTwo", smallWorlds["copies"], OneDecision},
	TailIsCopiedToTwo:           {"TailIsCopiedToTwo", smallWorlds["copies"], DecisionsLast},
	EndIsRecorded:               {"EndIsRecorded", smallWorlds["copies"], OneDecision},
	UncertainEndWaits:           {"UncertainEndWaits", smallWorlds["copies"], OneDecision},
	RestartedNodeCatchesUp:      {"RestartedNodeCatchesUp", smallWorlds["copies"], DecisionsLast},
	LockNeedsGuard:              {"LockNeedsGuard", smallWorlds["guards"], CheckpointComplete},
	OutrunGuardBlinds:           {"OutrunGuardBlinds", smallWorlds["guards"], CheckpointComplete},
	RenewalAwaitsPush:           {"RenewalAwaitsPush", smallWorlds["guards"], CheckpointComplete},
	WatermarkFollowsChanges:     {"WatermarkFollowsChanges", smallWorlds["guards"], CheckpointComplete},
	ProgressBlinds:              {"ProgressBlinds", smallWorlds["guards"], CheckpointComplete},
	LeadIsBounded:               {"LeadIsBounded", smallWorlds["guards"], LossIsNoticed},
	NewLeaderAssumesFence:       {"NewLeaderAssumesFence", smallWorlds["guards, new leader"], CheckpointComplete},
	MergeLosesGuards:            {"MergeLosesGuards", smallWorlds["guards, new leader"], CheckpointComplete},
	GapBlinds:                   {"GapBlinds", smallWorlds["guards and gaps"], CheckpointComplete},
	GapAwaitsItsRecord:          {"GapAwaitsItsRecord", smallWorlds["guards and gaps"], CheckpointComplete},
	BridgeSpansOneChange:        {"BridgeSpansOneChange", smallWorlds["guards and gaps"], CheckpointComplete},
	GapIsNeverBridged:           {"GapIsNeverBridged", smallWorlds["guards and gaps"], CheckpointComplete},
	GuardsNeverStop:             {"GuardsNeverStop", smallWorlds["guards and gaps"], CheckpointComplete},
	LogAwaitsAllStores:          {"LogAwaitsAllStores", smallWorlds["guards, upgrade"], CheckpointComplete},
	StartBlinds:                 {"StartBlinds", smallWorlds["guards, late start"], CheckpointComplete},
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

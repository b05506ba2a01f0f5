package commitmodel

// A Rule is something that the product must do. The tests show a broken promise without each one.
type Rule uint8

const (
	noRule Rule = iota

	// Voting.

	OnlyProposerVotes   // A leader that inherits a lock never votes for it.
	VoteCarriesFloor    // A vote carries the highest fence that its store has heard of.
	UnvotedPartExpires  // A part that cannot vote is rolled back.
	StampNeedsRound     // The oracle stamps only after a round that began after the send.
	LateVotesAreDropped // The oracle answers every vote, even if another part never comes.

	// Watermarks and reads.

	StampPrecedesFence    // A session delivers a stamp before any fence at or above it.
	OnlySessionFences     // While a store has a session, no other fence leads to a watermark.
	ReadAwaitsSession     // A read passes a part that has voted only up to the session's fence.
	PublishAfterRaft      // A stamp is published only once its commit is replicated.
	SealedPartHolds       // A sealed part holds the watermark as a two-phase lock does.
	RollbackHoldsToTheEnd // A recovered part holds the watermark until its rollback is applied.

	// Recovery.

	BrokenSessionSeals   // A part is sealed if its session breaks after its vote.
	NewTermSeals         // A leader that is elected again has forgotten its stamp.
	QuestionSeals        // An anchor that answers "locked" can no longer act on a stamp.
	BusyAnchorDefers     // An anchor whose stamp is in flight says to ask again.
	AbsentAnchorIsBarred // An absent anchor replicates a rollback record before it answers.
	DigestsMustMatch     // A commit counts only if it is signed with the asker's digest.
	UnsignedIsForeign    // A commit with no signature never counts, even below the horizon.
	LeftoverLockIsSealed // A lock that outlives its anchor is pushed like any secondary.

	// Other transactions on the same keys.

	LocksExclude       // A key has one lock at most, whichever protocol took it.
	NewerVersionBars   // A transaction that has read cannot lock a key written since its start.
	TwoPhaseLockHolds  // A two-phase lock holds the watermark even while the store has a session.
	BlindNeedsRollback // A newer version does not bar a blind part, so it needs a rollback record.
	FindBySignature    // A question searches all versions for the signature, not only the first after the start.
	FloorCoversVersion // A vote's floor is at least the newest version of the part's keys.

	// Blind transactions that share keys.

	SharersCommitInOrder      // A commit waits while another lock on its key might commit lower, and later in the log.
	StampsAscend              // A session delivers its stamps in the order of their timestamps.
	VoidableCommitIsAwaited   // A commit does not follow a lower one into the log if a split may void that one.
	QuestionSealsWaitingStamp // A question seals an anchor whose stamp is not yet in flight.
	DecidedSharerHasItsStamp  // A sharer that has recovered is ordered by its commit, and not by a bound that a merge may lower.

	// The log of decisions.

	StampAwaitsSync      // Nobody hears of a stamp before two control nodes have synced it.
	FenceAwaitsSync      // Nor of a fence above it.
	SealedPartAsksLog    // A logged part that has voted rolls back only on the oracle's word.
	QuestionBars         // An oracle that has said that there is no stamp takes none.
	QuestionAwaitsSync   // It says so only once all its stamps so far are synced.
	QuestionAwaitsStart  // And only of a start that it has reached, since a later epoch may stamp any other.
	EpochStampsOwnStarts // An epoch stamps no logged transaction that began before it, so bars need no disk.
	OldStartIsDropped    // Nor one so old that its bar may have been forgotten.
	TrimAwaitsParts      // A stamp is kept until all its parts have ended.
	DemotedOracleAnswers // Questions are answered even by an oracle that may not stamp.

	// Switching the log on and off.

	ModeIsInTheLock      // A part is stamped and recovered by the bit in its lock, whatever the mode is by then.
	MixedVotesAreDropped // A transaction whose parts differ in that bit is not stamped.
	LoggedVoteNeedsLog   // A vote with the bit is never stamped outside the log.
	UnloggedVoteNeedsGap // A vote without it is never stamped in a complete batch.

	// Disks that may have been set back.

	EarlierVerdictIsUnsure      // The log alone does not decide a transaction of an earlier timeline.
	UnsureStampIsHonoured       // But its stamp stands if every anchor is still locked.
	UnsureStampNeedsAll         // And only then.
	UnsureVerdictNeedsLeader    // An unsure verdict counts once the store has confirmed that it still leads.
	AnchorWithoutVerdictDefers  // A logged anchor that has no verdict says to ask again.
	FirstAnchorDecides          // With unsure verdicts, no part ends before the first anchor has.
	RefusalIsToldAfterRaft      // That one tells of its rollback only once it is replicated.
	LoggedCommitIsToldAfterRaft // A logged anchor tells of its commit only once that is replicated.

	// The log's copies.

	BatchNeedsTwoDisks     // A batch is durable once two control nodes have synced it.
	SuccessorSeals         // A node that has told a successor its length takes no more from the old oracle.
	SuccessorReadsTwo      // The log ends where the longer of two such copies does.
	TailIsCopiedToTwo      // Two nodes have all of it before the successor answers.
	EndIsRecorded          // The first end that is recorded binds all later oracles.
	RestartedNodeCatchesUp // A node that restarts counts only once it has caught up.
	UncertainEndWaits      // With a witness that has not, the successor waits for the third node, however long that is away.

	// Guards, and the join.

	LockNeedsGuard          // A two-phase lock is taken only under a guard that the range has not been resolved past.
	OutrunGuardBlinds       // A range that is resolved past its guards while the lock lasts makes capture blind.
	RenewalAwaitsPush       // A later guard counts once the lock cannot commit at or below its stamp.
	NewLeaderAssumesFence   // A new leader assumes that the range was resolved up to its highest fence.
	MergeLosesGuards        // A range's guards do not count once it has absorbed another.
	WatermarkFollowsChanges // A watermark follows every change that was applied before it, even one above it.
	StartBlinds             // Capture is blind for a guard's life past the timestamp from which it starts.
	ProgressBlinds          // And past a slice of a catch-up.
	GapBlinds               // And past a gap in the log.
	GapIsNeverBridged       // No batch is complete across timestamps that an oracle may have named as a gap.
	GapAwaitsItsRecord      // An oracle names a gap only once every successor will find that its log has stopped.
	BridgeSpansOneChange    // An oracle goes on only with the log of the epoch just before its own.
	LogAwaitsAllStores      // No batch is complete before every store is of a release with guards.
	GuardsNeverStop         // A store keeps to guards and gaps even when it has heard that the log is off.
	LeadIsBounded           // The checkpoint leads the frontier by no more than a position's evidence reaches back.

	endOfRules
)

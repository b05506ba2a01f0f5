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

	endOfRules
)

# A recovery settled dead letters

**Found by** a tester of the operator's tools.

**Symptom.** A key had two refused versions, and `recover ranges` lost the second. The letter went, though the destination lacked the first, and checkpoints vouched for the topic.

**Cause.** A replay took any other value in the store for a later one. So did a commit after a new column, and the search for room. A folded letter counted on corrections that might be lost.

**Fix.** A letter from before the loss leaves only when it is replayed or its key is sent. See [the rule](../outliving-a-loss-of-ranges.md), with the options that were dropped.

**Test.** `TestNoSinkTakesTheStoreForItsDestinationAfterALossOfRanges`, `TestALetterFromBeforeALossOfRangesStaysUntilItsKeyIsSent`, `TestANewColumnKeepsItsLetterForARowThatTheStoreHasLost` and `TestAnEarlierValueInTheStoreMakesNoRoomForALetter`.

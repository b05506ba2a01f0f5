# A forced `gc` stopped collection

**Found by** a tester of the operator's tools, and a tester of the core.

**Symptom.** After `gc --force` had left a consumer behind, the horizon stood still until that consumer's hold lapsed, which can take 72 hours. The runbook offers that call for a disk that is filling.

**Cause.** A hold below the horizon still counted as the lowest, though its consumer may never return.

**A first fix, which was undone.** We had such a hold count for nothing. `TestPromisesHold/deposed_leaders` then broke `refusal-never-gaps`: force passed the hold of a consumer that had already read further, the horizon went on to the retention,
and that consumer's next acknowledgement was refused. So it lost history that nobody had forced away, which is worse than this bug.

**Fix.** Force records when it has passed a hold, and that hold lapses 90 minutes later, not counting outages. A consumer that has read on acknowledges by then, even if it is an hourly sink, and has its whole hold again.
Control cannot tell sooner that a consumer has gone: one that reads on need have no feed open, and may be silent for as long as its interval. `consumer list` shows the time that is left.

**A second fix.** A consumer that comes back, and is refused at or above its own hold, has shown that it had not read on. The capture node tells control, and the hold lapses at once. That covers any reader or sink that is restarted.

**Still open.** One that stays away is waited for. We looked for a fact that tells it from one that has read on, and there is none. A consumer may read without a name and acknowledge under one, as our own checker does,
so control hears the same in both cases: an acknowledgement, the force, and silence. Whatever lets the horizon go on in the first takes history from the second, which is the fix that was undone.
The same goes for counting the 90 minutes from the last acknowledgement, or for sparing only names under which a feed has started. Only the operator knows, and says so with `consumer delete`.

**Cost.** A new field in control's protocol, and a write for such a refusal. Otherwise collection still waits for those 90 minutes. That keeps no more history if the force went further than 90 minutes into the retention. Otherwise `consumer delete` ends the wait.
A hold that an earlier build's force has passed gets its 90 minutes at the next force.

**Tests.** `TestAConsumerThatWasLeftBehindHoldsNoHistory` and `TestAHoldThatForceHasPassedCountsForItsGrace`. `TestAConsumerThatHasReadOnCanAcknowledgeAfterForceHasPassedItsHold` fails with the fix that was undone.
The second fix has `TestCollectionGoesOnOnceAConsumerThatForceLeftBehindHasBeenRefused` and `TestOnlyARefusalOfWhereItsConsumerHasReadToEndsTheGraceOfAHold`.
`TestCollectionGoesOnAtOnceAfterForceHasPassedAConsumerThatIsGone` is marked as expected to fail.

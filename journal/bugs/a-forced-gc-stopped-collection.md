# A forced `gc` stopped collection

**Found by** a tester of the operator's tools, and a tester of the core.

**Symptom.** After `gc --force` had left a consumer behind, the horizon stood still until that consumer's hold lapsed, which can take 72 hours. The runbook offers that call for a disk that is filling.

**Cause.** A hold below the horizon still counted as the lowest, though its consumer may never return.

**Fix, tried and undone.** We had such a hold count for nothing. `TestPromisesHold/deposed_leaders` then broke `refusal-never-gaps`: force passed the hold of a consumer that had already read further, the horizon went on to the retention,
and that consumer's next acknowledgement was refused. So it lost history that nobody had forced away, which is worse than this bug. A fix must tell a consumer that is still reading from one that has gone, perhaps by a time of grace after the force.

**Tests.** `TestAConsumerThatWasLeftBehindHoldsNoHistory` is expected to fail. `TestAConsumerThatHasReadOnCanAcknowledgeAfterForceHasPassedItsHold` fails with the fix that was undone.

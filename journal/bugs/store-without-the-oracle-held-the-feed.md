# A store that could not reach control held the checkpoint

**Symptom.** One store of three was cut off from control, but not from its peers, capture or the clients. Commits went on, and the checkpoint stood
still for all 27 s of the test.

**Cause.** It had no fences, so its ranges could not advance. Its followers heard it and had no reason to campaign, and control could not tell it to hand over.

**Fix.** Every frame carries the highest fence that its sender knows, so the store can see that only it is without. After two seconds it counts that
as [trouble](../sick-stores.md), and hands its ranges over. If all have lost the oracle, nothing moves.

**Test.** `TestOnlyAStoreThatKeepsLosingTimeWhileItsPeersDoNotHandsOver`.

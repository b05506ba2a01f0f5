# A short stall of control failed an operator's request

**Symptom.** `TestConcurrentRequestsOnFewRangesAllTakeEffect` failed once on an overloaded machine, with "this may or may not have taken effect". Load alone did not bring that back in 413 runs.
Beside runs that were stopped for up to two seconds at a time, 2 of 87 failed: one in that way, and one with a 409 that said that no store was eligible. No data was harmed.

**Causes and fixes.**

- A node passes a request to the oracle, and gave up as soon as that had been replaced and was half a second silent. A move or merge cannot be sent again, so its answer was a 503.
  The node now waits for 20 s of silence. A request that can be repeated still goes to the new oracle at once.
- A request that had taken effect waited only 3 s for [the record of it](a-new-oracle-undid-moves-by-hand.md), which is one attempt at a write. It now waits 20 s.
- An oracle read that record only when it began, and so missed what its predecessor finished later. It now follows the record.
- A request waits two seconds for a store that is down. But it counted from its first failure of any kind, and through a stall of its own node, after which every store seems down.
  It now counts only the pauses that follow such refusals.

**Cost.** If the oracle hangs or is cut off, or the quorum is lost, a move, merge or transfer that is under way gets its 503 up to 20 s later. An oracle whose process ends still gives one at once.

**Tests.** `TestAMoveWaitsForAnOracleThatStallsAndItsSuccessorLeavesTheRangeThere` and `TestAMoveThatHasTakenEffectWaitsForAQuorumToRecordIt` in `internal/control`,
and `TestAStoreThatSeemsDownIsWaitedForAfterAStall` in `internal/control/mover`.

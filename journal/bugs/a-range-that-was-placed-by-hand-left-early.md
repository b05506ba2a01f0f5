# A range that was placed by hand left before its ten minutes were over

**Symptom.** In one run of 18, one of nine ranges that had been moved by hand was elsewhere after 30 s, without a fault. We then went through everything that can move such a range, and found two ways.

**Causes and fixes.**

- **Any task that failed ended the rest.** A range is left alone for two seconds after a failure, and that took the place of the ten minutes. A split of a range with one hot key is enough, or a later request that is cancelled. A rest is now never shortened.
- **A split for size or load freed half of the keys,** since the rest goes by the range's id. The new half now gets what is left of it, in control's record.
  That was at first written after the split, so a change of oracle in between still freed the half. It is now written before, under the id that the half is to have.
  The parts of a split that an operator asks for are still balanced, which is mostly what that is for.

What remains is meant: repair, a drain, a rack that is shared needlessly, a scatter, and the leads of a store that is slow, full, damaged or stopping.

**The run that showed it** had no split and no failed task that we know of. Its script asked for a move only if the range lacked one of the wanted stores. A range that the balancer is moving lists both its old and its new voters,
so it lacks none, and the script then never placed it. We ran its steps 60 times more, and counted the requests. Six ranges ended up elsewhere, and the script had moved none of them. All that it had moved stayed.

**Cost.** A split of such a range takes one more write to control's disks, and its parts share their stores until the ten minutes are over. If a store refuses such a split, it is tried again after two seconds rather than at once.

**Tests.** `TestATaskThatFailsDoesNotEndTheRestOfARangeThatWasPlacedByHand`, `TestThePartsOfARangeThatWasPlacedByHandStayWhereItWas` and
`TestTheHalfOfARangeThatWasPlacedByHandStaysThoughTheOracleChangesAsItSplits`.

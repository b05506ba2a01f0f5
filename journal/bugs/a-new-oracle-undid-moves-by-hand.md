# A new oracle undid moves that had been made by hand

**Symptom.** A range that an operator has moved is promised to stay for ten minutes. In [the check of the promises](../checking-the-promises.md) nine did for 40 s, until the oracle was restarted. Within 3 s the balancer had moved five of them.
No data was harmed.

**Cause.** Only the planner on the oracle's node knew of them, in its memory.

**Fix.** A move, transfer or merge answers once its range is in a record of control's, and each new oracle begins from that. The record holds the last 16,384 ranges, so that it fits one write.

**Cost.** One more write to control's disks for each such request. If that fails, the answer is a 503 although the range has moved, as that status has always allowed.

**Test.** `TestRangesThatWerePlacedByHandStayUnderANewOracle`.

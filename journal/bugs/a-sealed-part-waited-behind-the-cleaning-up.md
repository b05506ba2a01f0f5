# A sealed part waited behind the cleaning up

**Symptom.** In seed 1121 of the simulation's `TestSeeds`, a siege held the checkpoint for 2.18 s. An unrelated change had given every seed another course.

**Cause.** A writer had left one part of its transaction out, and the part that it did send was sealed by a change of leader. Such a part ends only once the absent anchor is barred, which takes a write.
That write was queued as cleaning up, which a busy store does once in two ticks, behind the rollbacks of about forty abandoned transactions. Those hold nothing up, since pushes move them on. A sealed part cannot be moved on.

**Fix.** Barring an anchor has the rank of the feed's own work. When we gave that rank to this one transaction alone, so that the seed kept its course, the part ended 2.1 s sooner.

**Test.** `TestAnAbsentAnchorIsBarredBeforeAbandonedTransactionsAreCleanedUp`.

# A split let large transactions commit together

**Symptom.** `TestPromisesHold/hostile_writers` failed in CI, with a checkpoint 6.8 s old amid the three largest transactions, where 2.96 s are allowed. It had the machine to itself.

**Cause.** [Large transactions take turns](large-transactions-committed-together.md), but a transaction counted as large only by its locks in its primary's range. While the first one committed, the store split that busy range.
The two that waited were left with 1,500 to 3,700 of their 32,768 locks beside the primary, counted as small, and committed at once, together. A log of the turns showed this in all three runs in which we kept one, on a crowded machine. CI kept no such log.

**Fix.** Both halves of a split remember that a transaction was large.

**Wrong guesses.** We first blamed the machine, since the probe had seen it take two of those seconds, and then the ten seconds after which a commit stops waiting for its turn.

**Still open.** A range that splits before the locks are taken has the same effect, and a restart forgets the mark. On cores that are seven times overbooked the test still fails, with or without this fix.

**Test.** `TestALargeTransactionWaitsForItsTurnThoughASplitHasLeftItsPrimaryWithFewLocks`.

# Finishing a small transaction walked a million locks

**Symptom.** One run in four of `bench --scenario million-keys` stopped all writes for a minute, and the checkpoint for
over two. Pausing a store for a second now and then brought it on at the first try.

**Cause.** To finish a transaction's locks in a range, the store walked all locks of the range. After an election,
hundreds of small transactions were old enough to be finished, each at the price of the huge one's million locks, all in
one turn of the loop. The leader was voted out for its silence, and its successor began the same work.

**Fix.** Each transaction's locks are linked to one another.

**Test.** `TestOneTransactionsLocksAreFoundWithoutWalkingAnothers`.

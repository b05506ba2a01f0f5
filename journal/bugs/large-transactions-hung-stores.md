# Concurrent large transactions hung stores for good

**Symptom.** Eight transactions of 20,000 keys into one range froze the checkpoint. If their clients died and the range split, every range went leaderless, and a restart did not cure it.

**Cause.** A table grouped only consecutive locks of a transaction. Interleaved ones, and all that were sorted by a split or a restart, became a group each. The resolver then asked to finish each
group, and each such request walked all of them, in one turn.

**Fix.** A table has one holder for each transaction, found by a map and ordered by a heap. Its locks are ended in steps. All requests run within [a budget for each turn](../admission.md).
These were quadratic or unbounded too, and are fixed:

- Every waiting request was tried again after every entry.
- Each watermark walked every transaction, and each prewrite and release searched them.
- A split moved its locks through two trees, one at a time.
- A scan collected all the locks in its span, and searched the reader's list of passed transactions for each.
- Installing a snapshot read all its locks back on the loop.
- A save wrote any number of locks at once, and a request could name any number of keys.

**Tests.** `replica/large_test.go`, the simulation's large transactions, `verify --hostile large`, and `bench --scenario large-dead`.

# A client that named a secondary as its primary stopped the feed for ever

**Symptom.** Two locks that name each other as primary held their ranges, and so every consumer, until someone rolled them back by hand.
Found by reading. No stock client does it, but one broken writer could stop everybody's feed.

**Cause.** Asked about a key that is locked as a secondary, a store answered nothing: such a lock cannot be raised, since its commit is
never refused. Nor did anything expire.

**Fix.** The answer is now "rolled back", so the asker's locks go within a moment. The key that was asked about is left alone, as it may be
a sound secondary of a transaction that commits. A rollback gives the feed no bound, so nothing that it was told can turn out false.

Three more of the same family came up on the way:

- The feed finished every lock of a start timestamp in a range, whichever primary it named. With two primaries under one start, one's
  fate was forced on the other's keys, or neither could be finished. It now goes by start and primary.
- Each new stale commit timestamp quadrupled a transaction's leeway, so a client that looped on them stopped the feed. Only a timestamp
  that the last refusal had allowed now counts.
- A lock took its neighbour's word on whether its client retries a commit. Replicas group locks differently, so a new leader could
  have given a primary a lower floor than the old one had.

**Tests.** `replica/misnamed_test.go`, the end of `txn/testdata/push.txt`, and rings and stray locks in the simulation.

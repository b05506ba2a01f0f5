# Feeds crawl while control takes over half a second to answer

**Symptom.** Six stores took 500 commits a second, and the oracle alone was put behind a link of 150 ms each way. Commits recovered within ten seconds, and capture's own lag was 0.9 s. But the consumers' checkpoints gained only about 60 ms a second, until the link was mended.

**Cause.** A feed sends a batch only under a lease on its timeline, which lasts for 500 ms from when control was asked. If every answer takes longer than that, each batch waits for an answer of its own. A live feed's batches are a few milliseconds each.

**The first try** [joined the batches that were ready](../keeping-up.md). After 22 s the lag was then 18 s, where it had been 21. Each batch is checked twice, and each check began a wait of its own.
Questions were also asked only when a check began, and four at most, so the answers came in bunches with gaps between them.

**Fix.** The lease vouches for a batch that was *in hand* within half a second of a question, however late the answer comes. A feed could read ahead while it waits, and send all of that on one answer, but that would take 30 MB for a fast feed.
So it only notes, every 50 ms of a wait, how far its node has the feed's keys. A batch counts as in hand from the first note that covers it. That holds only for half a second after each answer, and within the same portions as before.
While a feed waits, questions go on at least every 400 ms, so that their leases leave no gap. A portion shrinks only if half of it still outlasts an answer.

**A second cause was in the client.** With the first one gone, the median lag was 819 ms, but p99 was 4.2 s. We believe that a reader took the delay for its node's, and left it.
Admission to the next node takes two answers from control, which is longer than a reader waits for a silent node, so it needed three tries. A reader now [opens the next stream before it ends the last](../reading-two-nodes.md), and the next run had no such tail.

**Result.** In the same scenario, in one run on a busy machine, lag was 846 ms at the median and 1,211 at p99, and did not grow. About 0.9 s of that is the stores' own, whose fences come over the slow link.
The scenario does not always show the bug: one run of the old nodes had a lag of 60 ms, presumably because etcd's leader was another node than the oracle.

**Rejected.** A lease that runs from the answer would let a node send what it had learned long after the question. A longer lease would delay every store after a restart of the cluster, and only move the cliff.

The oracle now also [makes way](../the-logs-queue.md#the-office-moves) when only its own link is slow.

**Still open.** A feed in key order still gets one answer for each batch while a range of its keys has no quorum and control is slow as well.

**Tests.** `TestASlowControlCostsAFeedNoMoreThanItsDelay`, `TestAFeedOfASlowControlSendsOnlyWhatItsNodeHadDuringALease` and `TestAReplayOfASlowControlStopsALeaseAfterTheLastAnswer`.

# A sink that committed often could not be replaced

A second copy of a sink waited for three minutes to take over from one that committed to S3 every 50 ms.

**Cause.** A copy takes over by a commit, which fails if anybody has committed since it read the progress. If connecting takes longer than the owner's interval, the owner always wins. Parquet, Iceberg, OpenSearch and a webhook's outbox all work like that. In Kafka the two can take the transactional id from each other in turn.

| Option | Verdict |
|---|---|
| Try again at once, without connecting anew | It only shortens the race, and each destination would need its own code |
| A marker in the destination, which the owner reads before each commit | One more request for each commit, and again code for each kind |
| Report the later start to the cluster before the claim | An owner that hears of a later one, and still has its destination, takes that for a copy and gives the destination a new id |
| **Ask the owner, through the cluster, to stand still** | Chosen. It is in the loop that all kinds share |

**Fix.** A copy that was admitted to another's progress, and then failed, leaves a request with a deadline in the sink's entry in control. The owner hears of it within two seconds, and waits after its next commit, or before its next connection. No answer depends on that, since the destination fences as before.
A copy may also fail for reasons of its own, so it spaces its requests further and further, and the owner loses under a tenth of its time.

It needs cluster version 4, and an owner of this release.

**Test.** `TestLaterCopyTakesOverFromOneThatCommitsMoreOftenThanItConnects` and `TestLaterCopyThatKeepsFailingTakesLittleOfTheOwnersTime` run whole copies against control's own rules. `TestACopyTakesOverThroughASlowLink` has real ones.

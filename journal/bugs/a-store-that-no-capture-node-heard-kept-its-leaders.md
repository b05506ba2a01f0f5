# A store that no capture node heard kept its leaders

**Symptom.** [The check of the promises](../checking-the-promises.md) cut one store off from every capture node, and from nothing else. Commits went on, and feeds waited for as long as the cut lasted, although every range had a quorum.
No answer was wrong. A cut may cost time, but this one cost it without need.

**Cause.** Only a range's leader publishes its changes. The store's peers and control found it well, so nothing took its leaders.

**Fix.** Each capture node tells control which stores it has a working stream from. A store that no capture node of some shard has heard for two seconds is [slow](../slow-stores.md), and so hands over all that it leads.
A capture node that hears no more than half of the stores has no say. A stream ends after three seconds of silence, so feeds now go on after about six. One store alone [has since become quicker](../tracing-the-tail.md#a-store-that-only-capture-cannot-hear).

**Cost.** A capture node's report has a new field. The store leads nothing until 30 s after the cut has ended.

**Limits.** At first no more than a third of the stores were ever slow, so feeds waited if two of five were cut off, or if a third were slow already. Now any minority may be slow for this reason. Feeds still wait if capture misses half of the stores, or all three of some range. A cut from only some of a shard's nodes moves nothing [if another hears every store](each-capture-node-lacked-another-store.md).

**Tests.** `TestAStoreThatNoCaptureNodeHearsGivesUpItsLeaders`, whose feed had nothing after 90 s without the fix, `TestAStoreIsSlowOnlyIfNoSoundCaptureNodeOfAShardHearsIt` and `TestAnyMinorityOfTheStoresIsSlowIfCaptureDoesNotHearIt`.

# A link that dropped only large packets stopped the checkpoint

**Found by** a tester of the core.

**Symptom.** The link from a store to a shard's only capture node dropped packets of over 1,400 bytes, as one with a wrong MTU does. The checkpoint stood until it was mended, and `status` said `ready`.

**Cause.** A store counted as heard once its stream had brought one frame. Each stream brought a small one, hung at the first large one, and was opened again. So the store was never unheard for long enough to lose its leaders.

**Fix.** After a stream has ended in silence, the store counts as heard only once another still brings frames a second after its first.

**Cost.** The store gets leaders again after 30 s, since its stream works while it has none. So feeds wait for about five seconds again and again until the link is mended.

**Tests.** `TestAStoreWhoseStreamsAllHangAfterTheirFirstFrameIsNotHeard`.

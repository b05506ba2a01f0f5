# A link that dropped only large packets stopped the checkpoint

**Found by** a tester of the core.

**Symptom.** The link from a store to a shard's only capture node dropped packets of over 1,400 bytes, as one with a wrong MTU does. The checkpoint stood until it was mended, and `status` said `ready`.

**Cause.** A store counted as heard once its stream had brought one frame. Each stream brought a small one, hung at the first large one, and was opened again. So the store was never unheard for long enough to lose its leaders.

**Fix.** After a stream has ended in silence, the store counts as heard only once another still brings frames a second after its first.

**A second fix.** The store got leaders again after 30 s, since its frames are small while it has none. So feeds waited for five seconds in every forty. And if only the capture node's packets were lost, the stream never fell silent.
Now a stream that breaks counts as well, and the store is not heard again until it has echoed 16 KiB over a connection of its own. In 90 s of a wrong MTU feeds waited once, where they had three times.

**Cost.** A new call to stores. Feeds still wait once: for about five seconds, or for twenty if only the capture node's packets are lost. After any broken stream the store is unheard for a second, which moves nothing. On a link of 256 kbit/s the echo takes long enough that the store loses its leaders for 30 s.

**Tests.** `TestAStoreWhoseStreamsAllHangAfterTheirFirstFrameIsNotHeard` and `TestAStoreWhoseStreamHasFailedIsNotHeardUntilLargePacketsPass`.

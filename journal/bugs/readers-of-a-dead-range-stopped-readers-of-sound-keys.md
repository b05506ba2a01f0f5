# Readers of a dead range stopped the readers of sound keys

**Found by** an outside test of capture's limits.

**Symptom.** One range had no quorum, and the capture node was away for 12 s. Beside 100 readers of all keys, a reader of other keys was not up to date after a minute.

**Cause.** A scan reserves a twelfth of the memory for replays, and kept that while it waited for the range. It yielded after five to ten seconds, and its reader queued again at once. So stuck scans held all of that memory at all times.

**Fix.** A silent scan yields after half a second if the subscription says that its keys have a range without a leader. Its reader then asks for no turn until that has changed, or for 20 s. The reader of other keys was up to date after 11 s, in one run.

**Cost.** While others wait for memory, such a reader may lose a scan that a leader without a quorum would have answered.

**Left.** The one turn to fill a spool is still held for five seconds.

**Test.** `TestReadersOfARangeWithoutAQuorumKeepNoTurnFromTheOthers`.

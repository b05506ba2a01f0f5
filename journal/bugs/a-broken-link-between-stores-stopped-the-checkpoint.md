# A broken link between two stores stopped the checkpoint

**Found by** a tester of locks and the resolved timestamp.

**Symptom.** Two stores could not reach each other, while every range had a quorum. The checkpoint stood still from the first transaction that spanned them, until the link was mended.

**Cause.** A store pushed a transaction only by calling its primary's leader directly.

**Fix.** Once such a call has failed, the next ones also go by way of a third store, until a direct answer comes first. An answer holds whoever carries it.

**Cost.** The first push over a silent link still waits a second. Pushes to a store that has failed are sent twice. `PushRequest` has a new field.

**Tests.** `TestABrokenLinkBetweenTwoStoresDoesNotStopTheCheckpoint`, with the link cut both ways and each way alone.

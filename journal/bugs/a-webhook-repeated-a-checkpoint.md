# A webhook repeated a checkpoint, and two smaller mistakes

Testers of the sinks saw the first, and found the others by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--resend` sent checkpoint T, rows, and checkpoint T again | The end of any load sent a checkpoint | A commit records the last checkpoint outside a load, and only a later one is sent | `TestALaterLoadRepeatsNoCheckpoint` |
| After a start without `--before`, each update looked like a new key | The flag was not stored | A commit records it, and it cannot be taken away. Adding it is harmless | `TestPreviousValuesCanBeAddedButNotTakenAway` |
| One 413 kept batches small until a restart | The refused size was kept for good | It is forgotten after a minute, between two commits | `TestBatchesGrowAgainOnceALimitIsGone` |

The rows of a resend still have the `ts` T, as in every sink, since they are the state at T.

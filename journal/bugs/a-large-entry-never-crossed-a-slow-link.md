# A large entry never crossed a slow link

**Symptom.** At 512 KiB/s to one store, a value of 4 MiB was written, and then another store died. The two that were left were in touch, and committed nothing for as long as we watched.

**Cause.** An entry is one frame, and its receiver hears nothing else meanwhile. So it was suspected, and after 3 s the sender hung up and began the entry again.
Snapshots had two such limits: that hang-up, and 15 s for a chunk that could hold a whole value, or for all that was still in the buffers at the end.

**Fix.** The receiver says that it is making progress. It sends a byte back each second while frames' bytes arrive, and a sender does not hang up while those come.
Nor does a leader send over 1 MiB of entries again before a later probe has been echoed: each campaign of the silent follower used to queue another copy.
A snapshot goes in chunks of 64 KiB whatever its values, each is answered, and it is given up only after 15 s without an answer.

**Cost.** One packet a second for each pair of peers, and a small answer for each chunk. A peer that was suspected meanwhile may be sent the entry twice.

**Tests.** `TestAnEntryThatTakesSecondsToCrossALinkArrivesInTheEnd` and `TestASnapshotWithALargeValueCrossesASlowLink` in `internal/store`,
and `TestABulkyEntryIsNotSentAgainWhileItIsOnItsWayAndIsOnceItIsLost` in `internal/store/replica`.

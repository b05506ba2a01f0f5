# A range that took over 20 s to read could never be split

**Symptom.** Found by reading. On a slow disk a large range would grow without end, while scans of it piled up.

**Cause.** The leader read the whole range to find its middle. Control gave up after 20 s and asked again, and the scan ignored the cancellation.

**Fix.** The scan stops after 10 s, or when it is cancelled, and answers with the middle of what it has read. If that was all one key, it answers with the next.
The rest is split in its turn. A longer wait was rejected: it moves the limit, and keeps repairs of the range waiting meanwhile.

**Cost.** On such a disk the parts are uneven.

**Test.** `TestMiddleFindsAKeyThoughItMayReadOnlyPartOfTheSpan` in `internal/store/mvcc`.

# Stalled uploads held up other large HTTP transactions

**Found by** [a check of the promises](../checking-the-promises.md).

**Symptom.** Two large uploads that stalled kept every other large `POST /v1/txn` on that node waiting, until it got a 503.

**Cause.** A request was given room for its whole body before any of that had come.

**Fix.** A body is read first, and holds only the memory for what has arrived. We did not let it wait for that memory, since uploads that are half done could then wait for each other.
If there is none, it takes its room as before. So stalled uploads can hold others up only once they have really sent 32 MiB together.

**Cost.** A capture node may take 32 MiB more.

**Test.** `TestUploadsThatStallDoNotHoldUpLargeRequests`.

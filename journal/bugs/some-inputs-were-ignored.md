# Some inputs were ignored

**Found by** a comparison of the manual with its earlier promise that no input is dropped in silence.

| Input | Today |
|---|---|
| The other fields of a `/v1/txn` whose `id` is known | If they differ from the first request's, the answer is 422 |
| A webhook's `--dead-letter` | It gets a warning. A refusal would stop command lines that `d2c6d7c4` documents, and the sink skips nothing either way |
| An id in `accept_loss` that names no loss | It gets a warning, which the three clients log as a feed begins |

**Why the last is not refused.** The manual of `d2c6d7c4` says that such an id can stay on a command line, so a 400 would stop those readers and sinks at the upgrade. It hides nothing: a request that overlaps a loss without its true id gets 409, with that id.
An audit has the warning only as a header, which the clients do not show.

**Test.** `TestAnIDThatNamesNoLossIsNotDroppedInSilence`.

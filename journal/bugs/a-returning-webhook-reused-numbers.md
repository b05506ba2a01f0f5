# A webhook used its numbers again after a copy of its outbox, or a deleted name

A tester of the sinks found both cases. The endpoint took new commits for repeats, and applied 0 of 5.

- A sink hung, and a second ran from a copy of its outbox. The first woke, took the name back, and went on in the same stream.
- An outbox was restored from a backup, and `consumer delete` made the cluster forget the later commits.

**Cause.** The sink posted a commit though the cluster had turned its announcement away, and posted the stored commit before any check.
The rule that an original keeps its name assumes that a copy has readers of its own, which an outbox's copy need not. And a cluster with no record passed any outbox.

**Fix.** A stream goes on only if the cluster knows its last commit and no later owner. With no record the sink begins a new stream, and with a later owner it exits.
It posts nothing until it owns the outbox, has told the cluster so, and has checked the length again. Its first commit takes over the batches that are still to be posted.
Only commits with events add to the length, so an old outbox cannot catch up by being taken over.

**What was rejected.** The original could have kept the name and begun a new stream. The endpoint would then apply twice all that the copy had sent.

**Cost.** A sink that is started on a copy stops the original's, even if it posts elsewhere. A stored commit is not posted while the cluster is down.

**Tests.** `TestAWebhookThatWakesPostsNothingAfterACopyOfItsOutboxHasRun`, `TestAWebhookUsesNoNumberAgainAfterItsNameWasDeleted` and `TestBatchesOutlastTakeoversThatPostNothing`.

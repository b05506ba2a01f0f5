# A copy of a destination shared the original's name and hold

**Found by** a tester of the sinks.

**Symptom.** A database was copied for staging, and a sink was run into each. Both ran, with one line in `status`. When the original's sink was stopped, the other went on moving the hold, and the original later exited with 3.

**Cause.** `Progress.Destination` is copied with the rest, so control takes the two for one.

**Fix.** A sink reports when it started, once it owns its progress, and control turns away an owner that is older than the one on record. That one connects again. If the progress is no longer its own, it exits as any fenced copy does.
If it still is, there are two destinations. It then stores a new id, takes the name along, and sets its holds back. The other exits within a second or two, and is refused from then on, as any other destination is.
To stop the older one instead would have been simpler, but a sink for staging would then have stopped billing.

A copy whose sink runs only while the original's is stopped cannot be told from a restore into a new database: the bytes and the calls are the same. It takes over as a restore does.
That is still open, and `TestCopyOfADestinationLeavesTheHoldOfAStoppedSink` shows it as an expected failure.
The same goes for a sink that is restarted in the second before it has noticed the copy. Each partition is judged alone, so the two destinations can then share the names between them, and both are refused until `consumer delete`.

**Cost.** Each acknowledgement follows a question to control. Once a copy has been found, the backups from before need `consumer delete NAME` when they are restored, which also forgets the record of discards.

**Tests.** `TestSinksOfADestinationAndItsCopyDoNotBothRun` and `TestControlRemembersADestinationsLatestOwnerAndDiscard`.

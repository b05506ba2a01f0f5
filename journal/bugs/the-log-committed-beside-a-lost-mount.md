# The log committed beside a lost mount

**Found by** a tester of backups.

**Symptom.** The location was unmounted for five seconds. The sink acknowledged segments that it wrote to the mount point, and the log had a hole that no restore could pass.

**Cause.** Each write made every missing directory, and nothing checked that a segment lay with the one before. Parquet and the webhook's outbox did check that, but could commit a list of files that they had staged on the mount point.

**Fix.** All three look for their staged files and for the commit before, and look again after they have written. A directory that has been written to and has gone is not made again, or listed as empty.
The file `cluster` would be no proof, since a sink that starts beside the mount point writes one there. Nor would the directory's device, which a sound remount can change.
A commit costs one more listing, and in Parquet one more read. In the log it costs two of each.

**Test.** `TestNoSegmentIsAppendedBesideALostMount`, `TestNoManifestListsAFileBesideALostMount`, `TestNoCommitListsABatchBesideALostMount` and `TestADirectoryThatHasGoneIsNeitherEmptyNorMadeAgain`.

# An old segment hid a gap in capture's log

**Symptom.** A capture node's directory was lost, and an older copy was later put over the new one. A reader got 14 of 21 changes, with no error and
with digests that agreed.

**Cause.** Two segments counted as consecutive if one began at the offset where the other ended, and every new log begins at offset 1. The old segment
happened to have the length of the one that it replaced.

**Fix.** Each start draws a salt, which is in its segments' headers and in the checksum of each of their frames. Segments that meet must have the same one,
and frames of another log fail their checksums. In a past timeline, the last segment of each salt is cut at what was settled, and not only the very last.

We also went through every reader of the log, the previous values, the spill and the spools. Each checks the length and the checksum of what it has read, and turns
a failure into a gap, which is read from the stores. None of these files is ever synced or trusted unchecked, and a failed write of the log or the spill ends the node.

**Cost.** The log's format is now 2. A node with an older log refuses to start, and says to delete that directory. A start reads one more segment for each earlier start in a past timeline.

**Tests.** `TestAnOldSegmentCopiedOverANewerLogLeavesNoSilentGap`, `TestPartsOfAnotherLogAreNeverJoinedToThisOne`,
`TestAnotherLogsSegmentIsTrustedNoFurtherThanItsTimelineWasSettled` and `TestAFailedOrShortReadOfAnyFileIsMadeUpForByTheStores`.

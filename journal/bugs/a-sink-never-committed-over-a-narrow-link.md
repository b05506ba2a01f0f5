# A sink never committed over a link that its feed filled

**Finder.** `TestATableIsDroppedThoughItsLoadHasLetChangesPass`, which failed twice on a crowded machine.

**Symptom.** Over a link of under a megabyte a second, a Kafka sink began its load again every 13 s, for ever.

**Cause.** A commit tells the cluster of itself first, and waited ten seconds for the answer. That shares a connection with the feed, and so came behind a window of 8 MiB. The test's link needs 8.4 s for that, and more when its sleeps are late.
A sink with partitions had the same limit on its check of the timeline.

**Fix.** Both waits double each time that one runs out, up to 160 s. The test is unchanged. With its link halved, it failed before the fix, and passed after it.

**Other options.** A connection of its own for calls would end the wait, but may lead to another node behind a proxy. Taking the feed's bytes as a sign of life would not shorten it.
Going back to ten seconds after a quick answer could loop again, since the first commit of a connection meets an empty link.

**Cost.** After such failures, a sink that is cut off amid a commit holds its destination's locks for longer. A link of under about 50 kB/s is still too narrow for a load.

**Test.** `TestACommitWaitsLongerForAClusterThatAnswersLate`.

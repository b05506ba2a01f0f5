# A reader outlived every node that it knew

**Symptom.** After a change of shards, a Go reader that had been given only the old capture nodes hung for good. It
logged one warning. The documents said that it would carry on.

**Cause.** The client learned of other nodes only when it chose one to read from. A reader on a healthy connection never
chooses, so it had heard of none of the new nodes when the old ones stopped. The test of a change of shards stopped the
old nodes one at a time, which made its reader choose again in between.

**Fix.** Each client keeps one call open that a node answers when its peers change. Sending the peers down the feed
would have been less code, but a stalled reader would have found them queued behind its backlog. A client that no node
serves now also says so every ten seconds.

**Test.** `TestAReaderFindsTheNodesThatReplaceAllThatItWasGiven`.

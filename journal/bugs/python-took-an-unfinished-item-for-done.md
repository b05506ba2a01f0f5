# Python took an unfinished item for done, and Go lost its place instead

**Found by** a review of [the earlier fix](a-quiet-loop-lost-its-place.md).

**Symptom.** After half of `--max-hold` with no other item, Python's loop acknowledged the item that the program might still have in a batch, so a crash skipped it. A Go loop that acknowledged `Reader.Checkpoint` skipped nothing, and its hold lapsed.

**Cause.** The only way to keep a hold was to move it.

**Fix.** The guess is deleted. A capture node tells control since when a named feed has had no change, and that stretch is left out of the hold's age. Only the longest stretch counts, so the hold of busy keys still lapses. It serves every client, since none has to ask.

**A wrong first fix.** A stretch began anew with each connection, so one reconnect let the hold lapse, as a tester of the fix found. A connection that has had no change at all now renews the hold up to its checkpoint. Adding the stretches up would have lost a little at each reconnect, and hardly aged the hold of keys that change once a day.

**What it cost.** A connected reader of quiet keys can hold their history for as long as it stays, and with it that of other keys in the same ranges. A Go reader of several shards has a feed for each, so one quiet shard renews its hold. Control writes at most 16 times for each `--max-hold` and name. It begins with cluster version 5. Until then such a Python loop can lose its hold, and is told so. A standby does not learn of renewals, so `demote` waits for such a consumer until somebody acknowledges its last change.

**Tests.** `TestEveryClientKeepsItsPlaceBeforeTheLastChangeOfQuietKeys`, which replaces the test that required the guess, `TestAQuietFeedRenewsItsHoldUpToThePresentAfterAReconnect` and `TestAHoldAgesOnlyWhileItsKeysChange`.

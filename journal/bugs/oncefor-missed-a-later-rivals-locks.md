# `OnceFor` missed a later rival's locks

A tester of the fix for reused keys began one transaction, and then let another commit the same key with other content. The first was told the rival's timestamp, and no error.

The key's record showed the rival's commit. Its other keys were still locked, and `once` looked only for locks that began before its own transaction. So the rival seemed to have had no content.

A transaction now remembers the latest commit that `once` has found, and looks for locks up to that. HTTP's markers take the same path.

The test is `TestOnceForIsNotMisledByALaterRivalThatStillHasLocks`.

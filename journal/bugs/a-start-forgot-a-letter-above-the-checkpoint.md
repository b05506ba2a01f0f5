# A start forgot a dead letter above the checkpoint

**Symptom.** Found by reading. An OpenSearch sink refuses two versions of a key, one on each side of its checkpoint, and is started again. Its progress then has no letter, although the document is
older than the checkpoint, until the feed has brought the second version again and a commit has followed. With `--until` below that version, it exits with code 0 like that.
Kills at random, in some twenty rounds against a real index, did not hit the window.

**Cause.** A key has one letter, for its latest refused version. A start dropped the letters above the checkpoint, since the feed would bring their changes again. It would not bring the earlier one.

**Fix.** In key order such a letter stays, and is not replayed. Its change settles it when that comes again, and makes a new one if it is still refused.

**Cost.** A sink that ends at `--until` may keep a letter for a later change, although the index is right up to there.

**Test.** `TestLetterAboveTheCheckpointStaysUntilItsChangeComesAgain`.

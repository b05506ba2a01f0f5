# A follower with a slow disk stayed behind

**Found by** reading [the rule against sending entries twice](a-slow-follower-was-sent-the-same-entries-again-and-again.md) again, after `status` had twice stayed NOT READY for over a minute on crowded cores. We do not know that this caused those.

**Symptom.** A follower has dropped some entries, its syncs take over 200 ms, and writes go on. It is not sent them again until the writes pause, a sync is quicker, or the log is cut.

**Cause.** Only the refusal of the very last shortened probe lets entries go again. Each refusal waits for a sync, and by then the next probe has left out more.

**Fix.** The refusal of any shortened probe lets the entries go again.

**Test.** `TestAFollowerWithASlowDiskGetsDroppedEntriesWhileWritesGoOn` fails without that.

# Stores of an earlier release hide a backup that is called moved

**Found by** a tester of the restores.

**Symptom.** With this control and stores of `d2c6d7c4`, `restore --moved` of an old backup declares no loss, and a feed across a lost commit succeeds.

**Cause.** Only later stores set `JoinRequest.Copied`, and control takes its absence for an original disk. A control node of that release admits stores without counting them at all.

**Fix.** A store that cannot say counts as a copy. If a control node of that release has been heard, `restore --moved` declares the loss at once.
The old stores do report a copy in their heartbeats, but only until they have caught up, and they serve before control has acted on that.

**Cost.** A needless loss, if control alone is moved while a half-upgraded cluster is stopped.

**Since then.** The fix and its test are gone, because nodes of `d2c6d7c4` [can no longer run beside this build](../one-rolling-upgrade.md).

# With certificates, a store of an earlier build was never heard again

**Found by** a tester of the fixes.

**Symptom.** A capture node's stream to a store of an earlier build was reset once. The store then counted as unheard for as long as both ran, and lost its leaders. Once that had befallen two stores of three, the capture node had no say, so a wrong MTU stopped the checkpoint for as long as it lasted.

**Cause.** [A store must now echo 16 KiB](a-link-that-dropped-large-packets-stopped-the-checkpoint.md) to be heard again. One that lacks the call was excused if it answered `Unimplemented`. With certificates a node denies a call that it has no rule for, and answers `PermissionDenied`.

**Fix.** That answer excuses it too.

**Cost.** None.

**Tests.** `TestAStoreOfAnEarlierBuildIsHeardAgainAfterItsStreamHasFailed`.

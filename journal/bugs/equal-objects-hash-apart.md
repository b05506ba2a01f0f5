# Equal objects hash apart

**Found by** a tester of the sinks. It is still open.

**Symptom.** Two writers spaced one address differently, and its masks did not join.

**Cause.** `hash` takes a text's characters, but the bytes of anything else.

**Why there is no fix.** Destinations hold both hashes, and any one form would change at least one of them, so that new rows no longer joined old ones. Doing so only for new tables would break the promise that sinks with one secret give the same hashes. It needs a mask with a new name.

**Test.** `TestEqualObjectsHaveOneHash`, which is expected to fail.

# An expiry removed an accepted tag

**Found by** a tester of the Iceberg sink.

**Symptom.** A tag that was made while the sink's update was on its way vanished with its state.

**Cause.** The update removed the tag's snapshot, and the protocol cannot make it depend on there being no new tag.

**Fix.** A snapshot records the metadata file that its expiry went by. If another came in between, the sink or its next copy reads that, and puts the tags back. Sweeps spare their files meanwhile.

**Test.** `TestATagThatRacesWithItsExpiryIsPutBack`.

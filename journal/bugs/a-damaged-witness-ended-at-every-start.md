# A store with a damaged table ended at every start, and kept a sound range stopped

**Found by** a tester of replication.

**Symptom.** The range in the damaged table had been moved away. The store ended as soon as it learned that, before it had answered a peer that waited for it as a witness.

**Cause.** To destroy a replica, or to install a small snapshot, the engine first looked whether there were any keys to delete.

**Fix.** An engine that is marked as damaged deletes them without looking.

**Cost.** None for a sound store.

**Tests.** `TestADamagedEngineClearsKeysThatItCannotRead`.

# A lock with another's start kept that writer's share

**Symptom.** In a full or crowded store, an honest writer was refused though all its transactions had ended. It took 64 hostile locks, and lasted for their hour. The same used up a whole host's share of
[the last reserve](one-host-stopped-the-writers-of-all-others.md). Certificates made no difference.

**Cause.** A loan, or a place in a crowd, stood for as long as any lock had its transaction's start. Anybody can guess another's start, and lock a key of its own with it, under a primary of its own.

**Fix.** They stand only for locks with the same start, primary and owner, which end with the transaction. In a crowd, each primary of one start in a range now counts against its writer. Sixteen used to pass for one.

**Cost.** A full or crowded store hashes the primary of each prewrite. It now walks all its open transactions for the last reserve only if some loan has left its range.

**Tests.** `quota_claim_test.go` in `internal/store/replica`.

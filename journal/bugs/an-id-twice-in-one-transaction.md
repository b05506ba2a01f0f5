# An id that was twice in one transaction was applied twice

**Found by** a tester of the clients.

**Symptom.** A Go worker applied a batch from a queue in one transaction, and guarded each payment with `OnceFor`. A redelivered copy was in the same batch. Both were told that they were new, so 100 was credited twice. One id with two contents got no `ReusedError`.

**Cause.** `Once` asked only the stores, which know nothing of a transaction until it commits.

**Fix.** A transaction remembers each key that it has not found on record, with its content. A second call for one gives `ErrClaimed`, or a `ReusedError` if the contents differ. The transaction can still commit, so the caller may leave the repeat out.

**Other options.** There is no commit timestamp to give yet, and a made-up one would confirm a request that may never commit.

**Cost.** A program that asks twice for one request must now ask once.

**Test.** `TestARequestThatIsTwiceInOneTransactionIsNewOnlyOnce`.

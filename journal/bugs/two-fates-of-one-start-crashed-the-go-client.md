# Two fates of one start crashed TiKV's Go client

**Symptom.** Found in review. A writer gave one start timestamp two primaries, committed one and rolled back the other. An honest client whose reads met a secondary of each at the same moment
panicked with `unexpected txn status saved to cache with existing different entry`, at the first or second try.

**Cause.** That client remembers a transaction's fate by its start alone, and panics if a call brings another fate than the one that it has just saved. Each of the two answers is true of its own primary.

**Fix.** `client/kv` remembers the last 8,192 or more fates that it has passed on, and reports a primary with another one as still locked. The caller waits and tries again, and the stores soon end that lock.

**What the fix first broke.** It also changed the answers to requests that a caller sends by hand. `verify` asks so for the fate of each key of a transaction that it has torn on purpose, was told for ever
that one was still locked, and failed every run with such writers. Now only the stock client's own requests are screened, which it marks with `verify_is_primary`.

**Cost.** About half a megabyte for each client that meets many locks. A write that meets such a lock after the first fate is saved can fail with the store's refusal to resolve it, as before.

**Still open** for `txnkv.NewClient`. The primaries may be on different stores, and neither knows of the other. A rollback could be reported in a way that the client does not remember, but a commit cannot, and two commits panic too.
So a store must keep every fate from that client's resolver of locks.

**What we tried.** Stores answered each question that has `verify_is_primary` and lacks `rollback_if_not_exist`, as the resolver's have, with "pushed, and locked for 5 ms more" in place of a fate. A reader then names the transaction in its next try,
and the lock's store asks the primary itself. A writer waits until the feed has ended the lock. The marked test passed three times of three, and we did not keep the change, for two reasons.
A store cannot tell that resolver from any other program that asks the same question, which would be told for ever that a committed transaction is still locked. That is a wrong answer to honest clients, in place of a crash that takes a broken one.
And no writer could end a finished transaction's lock any more, so each would wait for the feed, which in an overload looks at a lock only after 3.2 s. We did not measure that.

To refuse the second primary instead, the stores would have to agree on one place for each start, and ask there before every transaction's first lock.

**Tests.** `TestTwoFatesOfOneStartDoNotCrashAReaderFromOurPackage`, `TestOnlyASecondFateOfOneStartIsHeldBack`, `TestACallersOwnQuestionsGetTheStoresAnswersAndHoldBackNoOthers`, and the marked `TestTwoFatesOfOneStartDoNotCrashTheStockClient`.

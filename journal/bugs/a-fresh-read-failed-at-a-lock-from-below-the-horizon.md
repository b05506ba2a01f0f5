# A fresh read failed at a lock from below the horizon

**Found by** a tester, with `--gc-ttl 5s`.

**Symptom.** A read at a new timestamp failed with "outcome is no longer known". The same read succeeded a moment later.

**Cause.** It met a secondary of a transaction that began below the horizon, and its client asked the primary. A store that has no record of such a transaction cannot say that it was rolled back, and the Go client gives that error to its caller.

**Fix.** The store that has the lock asks the primary itself, as it does for a lock that a reader has named. The read then passes the lock, or waits until the feed has ended it.
At first that left out writes and reads of the latest value. On real processes, 34 of 40 of those failed just after the primary had been rolled back. They now wait in the same way, and a write is never told of such a lock.

**Cost.** Such a read waits for up to 1.5 s before it is told of the lock. A write has a conflict after 1.5 s, where it used to go on waiting for a transaction that was alive.

**A second fix.** `client/kv` can tell the two questions apart, since the stock client's `GetTxnStatus` always sets `rollback_if_not_exist`, and its first question about a lock never does.
It takes a forgotten outcome of such a lock for one to wait for, and so sends its request again. That covers keys over HTTP too. Python's writer never asks a primary.

**Still open** for stock clients. A read that has been told of the lock after those 1.5 s can get the error. So can a read or a write if the horizon passes the transaction between its request and its client's question to the primary.
A stock client would read again if the primary called the transaction alive. We rejected that, since one who wants its outcome asks the same question, and would be misled.
`client/kv` can still get the error if it has found the lock expired and its primary missing, and the horizon passes before the very next request.

**Tests.** `TestScripts/read` in `internal/store/txn`, and `TestACallGoesOnPastALockWhoseOutcomeIsForgotten`. `TestAReaderThatIsToldOfALockLearnsItsOutcome` shows what is open, as an expected failure.

# Reads that queued kept the keys and values of released locks, uncharged

**Symptom.** Found by reading [the last fix](queued-reads-held-uncharged-locks.md). In a test, 20 reads that were yet to run kept 42 MB, and were charged 1 MB. We did not try it on real processes.

**Cause.** A read's copy of a lock points to the lock's key, primary and value, and was charged as 96 bytes. Once the lock is released, the store no longer counts those, but the read keeps them alive.

**Fix.** A read keeps a lock's value only if it will return it. It is charged for that, and for the key and the primary.

**What the fix first broke.** A read that met over 224 MiB of locks, as by naming one large locked key many times, asked for more room than there ever is, and would have been tried again for ever.
It is now refused at once, as its reply would have been.

**Cost.** A read takes room earlier that its reply would have taken anyway.

**Tests.** `TestAWaitingReadKeepsNoMoreOfReleasedLocksThanItIsChargedFor` and `TestAReadThatMeetsMoreLocksThanAnyReplyCanHoldIsRefused` in `internal/store/tikv`.

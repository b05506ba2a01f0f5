# Old locks kept large transactions out for an hour

**Symptom.** A writer filled a store with locks that were to live for an hour, and went. Every transaction of over 128 keys was refused for that hour. TiKV's Java client does that if it dies in a bulk load.

**Cause.** A time to live is honoured, and old locks counted in full against the store's limit.

**Fix.** Against a prewrite whose time to live ends within half a minute, as those of TiKV's Go and Python clients do, locks that have been held for a minute count as twice the limit at most. That leaves room for one transaction
of the largest size. The allowance is itself at most twice the limit, or each transaction that was kept alive would make room for another. What brief locks use of it takes nothing from the reserve.

**Cost.** Beside old locks, a store may take large transactions of five times the limit in all, where it was three. If all commit at once, the checkpoint waits that much longer, and on crowded cores that is more than its promise allows.
We filled three stores from seven hosts, with six nodes and a reader on four cores, and then committed every primary at once. The primaries had a range of their own, so nothing [took turns](large-transactions-committed-together.md).

| | Locked | Largest store | Checkpoint's age | Allowed |
|---|---|---|---|---|
| Before, twice | 132 MB | 521 MiB | 3.0 and 3.6 s | 3.3 s |
| After | 239 MB | 778 MiB | 5.7 s | 4.4 s |
| After a split, a merge, changes of leader and restarts, beside other tests | 309 MB | 1,063 MiB | 6.6 s | 5.1 s |

Until that commit it was under 0.4 s old. A writer on another host was refused 54 of 253 small transactions before, and none of 2,502 after.

**What we ruled out.**

- A lower limit on the time to live. `TwoPhaseCommitter` in TiKV's Java client 3.3.5 asks for 3,600,000 ms by default, and the reply to a prewrite cannot say that less was granted. So that client would be refused or deceived.
- A smaller budget for lasting locks. It would refuse Java writers in a store that has room, and a secondary that asks for a second lasts as long as its primary, which the store cannot see.
- To let lasting locks into the allowance. A loader that is restarted and dies again would fill it for the hour.

**Left.** A large transaction that asks for over half a minute still waits for the hour. So do all large ones if the writer stayed for a minute, and then filled the allowance with brief secondaries of lasting primaries.
No allowance can end that: a store cannot tell a writer that has gone from one that is silent within its time to live, so it must either keep its locks or break that promise, and any room that one honest writer may take, this one may take first.
`rangefeed abort` ends such locks. For the same reason a writer that [passed for many](one-host-stopped-the-writers-of-all-others.md) keeps the reserve for as long as it was granted.

**Tests.** `TestAnHoursLocksKeepABriefLargeTransactionOutForAtMostSeventySeconds` and `TestTheRoomBesideOldLocksIsBoundedAndLeavesTheReserve`. Three others in `quota_patience_test.go` are expected to fail.

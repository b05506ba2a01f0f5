# Long scans starved a store's loop, and cost it its leaders

**Symptom.** On real processes, a client repeated reverse scans over 300,000 rows that were too new for it, so that each returned nothing. Writes took seconds, the checkpoint aged,
and control told the store to hand over its leaders, since it was much slower than its peers. The scans then followed the leader.

Each row is one run of 15 s. All nodes and the client shared the cores, on a machine that was busy with other work.

| Cores | Scans at once | Oldest checkpoint, before | After | Slowest write, before | After |
|---|---|---|---|---|---|
| 4 | 0 | 33 ms | 52 ms | 33 ms | 51 ms |
| 4 | 16 | 454 ms | 70 ms | 517 ms | 66 ms |
| 4 | 64 | 1,270 ms | 71 ms | 1,415 ms | 79 ms |
| 2 | 0 | 30 ms | 34 ms | 29 ms | 34 ms |
| 2 | 16 | 961 ms | 61 ms | 1,433 ms | 70 ms |
| 2 | 64 | 1,906 ms | 66 ms | 7,187 ms | 81 ms |

Before the fix the range had another leader at the end of three of the four runs with scans, and after it at the end of none.

**Cause.** A store runs up to 32 reads at once, whatever its cores. Go lets each run for 10 ms at a time, and the loop and its messages waited behind all of them at every step.

**Fix.** A read gives way to other goroutines after 1,024 steps or 64 seeks.

**Cost.** Between 11% and 38% fewer scans finished in these runs, in which the store now did its other work. A read also makes two small allocations, and one more for each further key.

**Short reads.** Those still waited for one of the 32 goroutines. Behind 64 scans, a `Get` took up to 7 s, before and after. So reads of up to 64 keys now have 32 goroutines of their own.
The cost is that twice as many reads may run at once. The limits on their views and replies are as they were.

**Short scans.** Nothing in a request tells those from long ones, and a scan that gave up its goroutine part of the way would hold an iterator that nobody is charged for.
So each scan, and each read of 65 to 1,024 keys, is first tried in a third lane, with 16,384 steps. That is about 16,000 versions forwards, 500 rows backwards, or 8 MiB. If it needs more, it drops everything and begins again among the long ones.
On three cores, in two runs of 15 s each behind 64 long scans, the slowest scan of 100 rows took 4.9 and 5.4 s before, and 25 and 34 ms after.
The cost is the work that is repeated, and 32 more goroutines. Reverse scans of 600 rows, which just fail their trial, fell from about 460 a second to 300. Those of 256 and of 5,000 rows were as quick as before.

**Not fixed.** Scans that wait hold views, so over 8,192 of them, or 1,024 on a short read's own connection, still make it wait. Those are [stated limits](../../internal/memaccount/doc.go), which bound a store's memory.
One move of the engine over collected garbage cannot give way, though it [now ends a trial](scans-of-garbage-kept-short-scans-waiting.md). With up to 256 such scans at once, the checkpoint was [at most 0.7 s old](../checking-the-promises.md#the-trials).

**Tests.** `TestALongScanLetsOtherGoroutinesRun` and `TestABriefReadGivesTheWholeAnswerOrNone` in `internal/store/txn`. `TestAShortReadDoesNotWaitForLongScans` and `TestAShortScanDoesNotWaitForLongScans` in `internal/store/tikv`.

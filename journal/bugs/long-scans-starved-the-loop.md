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

**Not fixed.** A short scan still waits for long ones, since nothing in a request tells them apart. A scan would have to give up its goroutine part of the way, and thousands could then hold iterators that nobody is charged for.
Scans that wait also hold views, so over 8,192 of them, or 1,024 on a `Get`'s own connection, still make it wait.
One move of the engine over collected garbage cannot give way. With up to 256 such scans at once, the checkpoint was [at most 0.7 s old](../checking-the-promises.md#the-trials).

**Tests.** `TestALongScanLetsOtherGoroutinesRun` in `internal/store/txn`. `TestAShortReadDoesNotWaitForLongScans` in `internal/store/tikv`, where `TestAShortScanDoesNotWaitForLongScans` is expected to fail.

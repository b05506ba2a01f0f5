# A flood of cheap requests held the checkpoint

**Symptom.** One client asked after transactions that never began. Honest commits waited for up to 7 s, and the checkpoint was 2.3 to 3.4 s old. A flood of reads on 64 connections gave just over 2 s.

**Causes.** There were two. Every request that might end a transaction went first, with no window and no refusal, and each of these wrote a rollback record. Only a rollback was ever put behind new work,
and one lock anywhere in the range spared it that. And each busy stream is a goroutine that decodes for 10 ms at a time, so the loop waited behind all of them at every step of a push.

**Fix.** A request is an ending only if its transaction holds one of its keys. Any other counts as a read or, if it would write a rollback record, as a needless rollback. Endings have a window too, of twice the usual size.
If over eight streams for each core are busy, two for each core decode 512 requests in a round of the scheduler, and the rest wait.

**What failed.** Turns for every stream, however few. A client's commits are on the same stream as its prewrites, so they came over a second late, and after a surge on one range nothing committed again.

**Cost.** In an overload, a check of a transaction that has ended, or a repeated commit, can get `ServerIsBusy`.

**Left.** `ResolveLock` always counts as an ending. Unary calls took no turns until [a later fix](floods-of-calls-and-frames-starved-stores-and-capture.md), and these figures are from before it. With three stores on two cores of a busy machine, the checkpoint's greatest age was:

| Flood, on so many connections to each store | 8, in two runs | 32, in one |
|---|---|---|
| Checks of status, in batches | 0.7 s | 1.4 s |
| The same, in 500 unary calls on each | 0.6 and 0.8 s | **2.3 s** |
| `ResolveLock` of nothing (`-attack resolves`) | 1.4 and 1.6 s | 2.0 s |

The unary calls on 32 connections are now `-attack unary`, and they can do far worse than that one run. In seven runs of a flood of 10 s, with other work on the machine's other cores, the checkpoint's greatest age was
3.1, 3.7, 6.4, 8.3, 9.2, 10.5 and 11.0 s. Between 69 and 405 of 500 honest transactions a second committed, and three of the runs had 40 to 175 elections. The checkpoint caught up after each.

We tried counting a `ResolveLock` that names no lock as a read. That gave 0.9 and 1.0 s on 8 connections, but 2.2 and 2.7 s on 32, with a third fewer honest commits, so we undid it.

**Tests.** `TestRequestsThatEndNoLockDoNotComeBeforeTheCommitsOfOthers`, `TestOnlyManyBusyStreamsTakeTurns`, and on real processes the status checks of `internal/lab/surge`.

# A burst of wide writes stalled, and half of it failed

**Found by** an outside test of the commit calls.

**Symptom.** 600 blind writes, each of 60 new keys in 60 ranges, took 2 s when they were begun four at a time. Begun together, the median call took 12 s, and about half failed with "too many open transactions".

**Cause.** A store has room for 16,384 questions of wide transactions, and one of 60 parts takes 3,540 of them on each of three stores. A store admits each part by itself. The writer's window began 1,024 calls whatever their width, so nearly every transaction had some part refused, and was dropped.
The writer took that refusal for a failover, and sent everything again for ten seconds. It then turned to two phases, all calls at once, and the stores refused the crowd.

**Fix.** The Go writer, and so the HTTP gateway, weighs a transaction of over four parts by its questions, spread over the stores that it uses. Such transactions wait in order for three quarters of a store's room, and keep their turn through their attempts.
A turn lapses after a second, so that a dead range holds up no others for long. The call keeps its place in the window meanwhile, and so the window's rules for a lasting overload still apply. Narrow transactions take no turn.

| Another cure, judged by reading | Why it was not taken |
|---|---|
| Weights in the window itself | The window grows until calls take 1.5 s, which is far beyond the load at which all are dropped |
| Doubling a call's weight after each refusal | A failover has the same outcome, so all its retries would go one at a time |
| Lifting the stores' limit | The tester tried that: 289 calls still failed. The limit also bounds how long a recovery holds the checkpoint |

These are three runs of each build in turn, with three stores on a quiet machine with 32 cores.

| Writes | Before | After |
|---|---|---|
| 600 of 60 ranges, begun together | 169 to 252 committed, in 11.1 to 11.4 s | All, in 2.2 to 2.3 s, with no part dropped |
| 3,000 of 20 ranges, begun together | All, in 6.6 to 8.6 s | All, in 1.7 s |
| 600 of 60 ranges, four at a time | 2.0 to 2.1 s | 2.2 to 2.3 s |

**Cost.** The last row is a tenth slower. A wide transaction is divided into parts twice. On three stores one writer has three transactions of 60 parts under way at once, or 614 of five parts.

**Still open.** Python and Java do not weigh their calls, and we did not run the burst there. Several writers that burst together can still exceed the stores' room. Both want an outcome of its own for this refusal, on which a writer shrinks its room.

**Test.** `TestABurstOfWideWritesIsNotDroppedAgainAndAgain`. Its 300 writes took 7,904 attempts without the fix, and 300 to 303 with it.

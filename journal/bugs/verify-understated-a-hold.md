# `verify` understated how long the checkpoint was held

**Symptom.** It reported 0.11 s for a checkpoint that was 14.6 s old, and passed.

**Cause.** There were four. A pulse that got no timestamp was covered by any checkpoint. A commit that succeeded counted for 100 ms at most. The best consumer was judged,
and only when a pulse ended. And a hostile writer whose first prewrite was refused did not attack, in silence.

**Fix.** The clients note every 10 ms the lowest checkpoint of all standing consumers, and the newest timestamp. A checkpoint dates from when it or a later timestamp was first seen.
The age is by the wall clock, less the greater of two measures of a busy machine: the clients' naps' overruns, and the wait for a core (the nodes' mean, or its own) or for the disk.
Each attack is repeated until the stores have taken it, the siege's four seconds begin only then, and one that never happens fails `no-writer-holds`.

**What it found.** The readers of the capture node with 8 MiB of disk were 4 to 7 s behind on two cores, where the other node's were under 2. A value of 4 MiB puts a gap in
its log, which it reads from the stores in small slices. That is a known issue now, and the trial gives every node 512 MiB.
The usual 128 MiB were too few as well, since only half are for changes that wait: one run in three on a busy machine got a gap, and its readers were 22 s behind. Every hostile writer, and the trial's faults, still meet the tiny ones in
`TestACrampedCaptureNodeDeliversTheLargestTransactions`, which must pass every check, that of the time by the old measure.

**Tried.** Taking the worst node's wait, and not the mean, excused 6.0 of those 7.0 s. The kernel's count alone excused three quarters of the time on cores that were a quarter idle, since
waking a core counts as waiting: so only waits with no idle core count. And the consumers took up to 2 s to check 100 MB of JSON, so in the trial they read ahead, and note a checkpoint as it arrives.

**What the fix first broke.** A flood that took the nodes' cores was its own excuse, so a hold of 3.9 s among quick commits passed, which had failed before. The old measure, of the best consumer by the control client's progress, is now the least that an age counts for.

**Left.** Nodes that starve each other count as a busy machine too, once commits take over 100 ms. On two cores up to four fifths of the time are then left out, so read the full age there.
The run with `largest` in `integration/faults` failed on three cores: the worst consumer was 13 s behind, of which 3.3 counted. With room in the capture nodes, it failed in one run of three on crowded cores, at 7.2 and 3.1 s.

**Cost.** None to a cluster. `verify`'s history file has new records, its trial restarts every capture node and lets each use 512 MiB of disk, and a run that used to pass may now fail.

**Tests.** `TestNoWriterHoldsSeesAHoldThatComesWith`, five more bad histories in `TestEveryCheckerRejectsBadHistories`, and `TestAStoppedProcessIsExcusedNothing`. In `TestChecksOfTimeAllowFor`, a slow machine must now have been measured.

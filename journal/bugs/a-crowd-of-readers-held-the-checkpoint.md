# A crowd of readers held the checkpoint

**Symptom.** 4,000 consumers came at once to a capture node that shared one core with control. It serves 2,048 and refuses the rest. Another reader's checkpoint got 3.3 to 4.4 s old, where 2 are allowed.

**Cause.** It was not their arrival. The checkpoint stalled only after seven seconds, when most of them were in. A node sealed as often as every millisecond, and a feed of some keys also looked at the frontier every 20 ms.
Each time, every feed wrote a checkpoint to its socket. That is several times what a core can do, so the feeds were always ready to run. Go has no priorities, and the rest of the node waited behind them.

**Fix.** Seals are at least 0.1 ms apart for each cursor that is being read, divided by the cores. A cursor looks at the frontier no more often than every second such interval.
At first every open cursor counted, so 2,047 stalled consumers cut another's checkpoints from hundreds a second to five. Now one stops counting within two seconds of its last call.

This is the checkpoint's greatest age in `internal/lab/surge -attack feeds -aim capture -conns 4000`, beside 500 commits a second. The last three rows had the attack's query edited. Each figure is one run, on a busy machine.

| Each consumer reads | Before, s | After, s |
|---|---|---|
| One range of 60 | 3.6 and 4.4 | 0.4 and 0.9 |
| The same in key order | | 1.2 |
| One partition of 4,096 | 3.3 | |
| All keys | | **2.0** |

**Cost.** With 2,048 feeds that are being read, checkpoints come every 200 ms on one core and every 26 ms on eight. Up to ten feeds a core, nothing changes.

**Failed attempt.** We first had the feeds take turns, four in each round of the scheduler. A feed sends the frames in memory one by one, so they all fell behind for good: 8.5 to 9.7 s, and 6.0 to 8.5 s with the fix above as well.

**Longer runs still fail.** With `-cores 0-1/2/3-5 -phases 2s=500,18s=500,2s=500`, a reader over gRPC stopped about ten seconds into the attack, and its checkpoint was 8 to 9 s old when that ended.
A dump of the goroutines showed why. Its feed had used up its window, and its connection was waiting for a turn to be read, behind some 2,000 newcomers.
We tried letting each message of a feed exempt 64 bytes of its reader's flow control from the turns. The age was still 9.1 and 6.0 s, against 10.1 without that, so it is not the only cause, and we left it out.
The row "a crowd of consumers" in `internal/lab/surge` is marked as expected to fail.

**Left.** 2,048 readers of all keys ask one core for two million changes a second. That is an overload, and no pace of checkpoints helps it.

**Tests.** `TestACrowdIsSentNoMoreCheckpointsThanOneCoreHasTimeFor` and `TestStalledReadersDelayNobodysCheckpoints`, in simulated time.

# Freeing replaced bytes

**Problem.** A store that was sent its ranges whole [filled its disk, and stayed full](bugs/a-store-that-was-sent-whole-ranges-stayed-full.md). On 96 machines, balance then did not come to rest in 20 minutes.
[Deltas](catching-up-by-versions.md) take away the usual trigger. But an absence that outlasts the horizon still sends whole ranges, and every move leaves bytes behind.

## The store

Pebble cuts a replaced span out of its tables. A table that has been cut keeps its file and all its values until it is rewritten, and no compaction rewrites one of the last level that has nothing above it.

1. **Every compaction of ours also rewrites the cut tables.** It puts the deletion of a random key above each.
2. **One is due once the replicas that have gone would take a quarter of the ample room.** So a store with much room never pays for it.
3. **A rewrite of values that frees nothing no longer stops the others for a minute,** if a cut table has been rewritten since it began.
4. **A snapshot that would nearly fill the disk waits for those compactions,** for up to ten seconds, unless its range needs it for a quorum.

**Wrong guesses.** We first judged cut tables by Pebble's estimate of their size. It said 21 kB where they kept 6.6 MB, because one block of keys stands for megabytes of values. And it was not enough to end the pause of step 3: a rewrite that had begun earlier then began it again.

These runs had three stores with disks of 1.8 GB, 71% full of values of 4 KiB, and a build that never sends a delta. Each ran once, on cores with a load average of over 300.

| | Readings that said full, one in each 10 s | Fullest | Caught up, with room, after |
|---|---|---|---|
| Before, by the tester's three runs | From the start to the end | 94% | 90 s once, and twice not in 200 s |
| Steps 1 and 2 | 4 of 5, in a row | 96% | 50 s |
| All steps, waiting at twice the reserve | 0 of 19 | 87% | 190 s |
| All steps, waiting at four thirds of the reserve | 3 of 9 | 91% | 90 s |

The less may be replaced between two compactions, the more often the files of values are rewritten. **So a whole copy of a store that is 70% full either touches the reserve or is slow.** It no longer stays full.
Nine stores at 62% were full in 2 of 21 readings with steps 1 and 2, where the tester had 11 to 21.

## Placement

A store reported its garbage and its compactions' temporary files as used. Placement believed a rise at once, and a full store gave up even empty ranges. Each move then left garbage on the giver, and set off compactions on the taker.

A store now also reports its *passing* bytes, and placement leaves them out. A full store is relieved at any cost only if it would be short of room without them. It still gives up its leaders, and takes no replica.
In `TestPlacementDoesNotAnswerPassingBytesWithMoves`, two of twelve even stores fill with garbage for a while. The earlier rules answer with 895 moves in ten minutes, and these with none.

**We have not reproduced the loop that never ended, so its cause is not confirmed.** The passing bytes are also too low while tables are cut, by the estimate above, and leave out deleted keys that wait for a compaction.

# A store that lacked CPU kept its rounds of Raft long

An outside check offers three times the peak to four stores on one core, through TiKV's Go client. The checkpoint got 1.9 to 3.2 s old in three runs, where promise 12 allows 2.

## The cause

That check reads the feed in the process that makes the surge, so we added a reader in another process. It saw 0.1 s at a time when the check saw 3.4, so the longest waits are that process's own.
But it also saw up to 2.4 s, in the surge's first seconds and whenever the oracle had let in a wave.

A lock was pushed once it was 550 to 750 ms behind. The checkpoint then needs about five steps in a row: a confirmed fence, the push, its answer, the entry that ends the lock, and the watermark.
The window lets a round of Raft take 150 ms, and twice that for endings. That suits a slow disk, but on a shared core it is all queueing.

## The fix

- A store whose ticks come late aims at shorter rounds, down to 40 ms. One that has a slow disk or distant peers, and enough CPU, is not affected.
- An overloaded store pushes a lock once it is 350 ms behind.

In two runs the separate reader then saw at most 1.6 s, and the check 1.9 and 1.6. All these ran on a busy machine.

**The cost** may be some commits during an overload of stores that share a core, since batches are smaller. The surges committed about 1,100 to 1,850 a second before, and 1,100 to 1,300 after.

## What failed

- To keep a client's leeway short for ten seconds after a delay left the worst wait at 2.0 s, and more commits came too late.
- A quarter of the work for each turn changed little: 1.6 to 1.7 s in the first seconds, either way.

## What is left

With twelve stores to a core the checkpoint still got 4.1 s old, against 4.7. A flood of sequenced commits on one range, with three stores on one core, once caused elections and a wait of 3.5 s.
Two of the check's surges still fail because [TiKV's Go client does not recover](an-overload-outlasted-its-cause-in-the-client.md) when its contexts have deadlines. We read that client's code again, and found nothing more that a server could do.

The tests are `TestAStoreWhoseTicksAreLateKeepsItsRoundsShorter` and `TestAnOverloadedStorePushesEarlierByAllOfItsHaste`.

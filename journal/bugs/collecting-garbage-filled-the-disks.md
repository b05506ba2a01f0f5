# Collecting garbage filled the disks, and no store could start again

**Symptom.** Three stores whose disks were a third empty all ended with "no space left on device" within seconds. Every restart failed in the same way.

**Cause.** After a collection the store compacted all its keys at once, which writes a second copy before it deletes the first. And Pebble must write a manifest
before it deletes what a dead compaction has left. Placement never looked at free space.

**Fix.** A store has a *reserve* of a tenth of its disk, up to 1 GiB.

- A collection is compacted in eight pieces or more. Tables have at most 32 MiB, and on a disk under 10 GiB all files and levels shrink, so that a compaction fits the reserve.
- A compaction that would leave under an eighth of the reserve is given up, and tried again 5 s later.
- With under two reserves left, the store is given no replica, compacts smaller amounts of garbage, and grows its ballast file to a quarter of the reserve. A start deletes that first.
- With under one, control moves its leaders. For those that it keeps, it refuses prewrites of values, and takes deletes. So stores that fill together go on running.

Review found two more faults.

- A follower still takes what its leaders send. One with far less room than they have ended again and again, halved its ballast each time, and was never down for long enough to be replaced.
  Now a store that has filled its disk twice stays stopped until it has room, some range needs it, or control has replaced it. In that case it retires its data unopened. It deletes its ballast before it waits, since it saves what control tells it. Having it refuse entries instead would leave a stale copy that control counts as good.
- A full store compacted only once a thirtieth of its tables was garbage, and counted neither replicas that were moved away nor what it had deleted before its start. With values refused, nothing else made Pebble
  compact, so it could stay full for good. Now it compacts after any of those.

At first an ample disk had no ballast, so one that filled within a second, or while its store was stopped, needed room made on it. Now there always is one, of about twice what a start may write:
34 MiB for a new store, and more as its log grows. Only its first MiB is written, and the rest allocated. Such a store starts at once if a range needs it, and otherwise waits for room like one that has filled its disk twice.
Nothing can help if whatever filled the disk also takes the room that the ballast gives back.

**Cost.** The last tenth of a small disk, or the last GiB, holds no data. A large store has more tables. In the case above, the disks now go from 80% full to 85%, and then to 55%.

**Tests.** `TestGivingBackSpaceDoesNotNeedAsMuchAgain`, `TestACompactionThatWouldFillTheDiskIsPutOff`, `TestAnEngineWhoseDiskHasFilledWhileItWasClosedOpensAgain` and `TestAnEngineWhoseDiskHasFilledOpensAgainOnThatDisk` in `internal/store/engine`,
`TestAFullStoreRefusesValuesAndTakesDeletes` in `internal/store/replica`, `TestAFullStoreGivesBackTheSpaceOfAllThatItHasDeleted` and `TestAStoreThatHasFilledItsDiskAgainStaysStoppedUntilThatIsOfNoUse` in `internal/store`, and `TestAStoreThatIsShortOfRoomIsGivenNoReplica` and `TestLeadersLeaveAFullStoreUnlessAllAreFull` in `internal/control/placement`.

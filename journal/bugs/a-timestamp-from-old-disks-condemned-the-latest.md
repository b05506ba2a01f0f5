# A timestamp from control's old disks condemned the latest

**Symptom.** All of control's disks were set back by mistake, and control refused to serve, as it should. The latest disks were put back, and in one round of ten control marked those as set back too. No disks were then left to restore.

**Cause.** The old disks' oracle had handed out one timestamp, by the clock, and the stores remembered it. They showed it to the latest disks before those had an oracle. It was above their mark, which counted as proof of a setback.

**Fix.** Only a later revision or horizon is proof. A later timestamp alone goes into the oracle's record, and from its next mark on the oracle hands out nothing until it has passed that. The node waits as long.
It would not do to keep the old disks from answering, since they cannot know that they are old until a node tells them.

**Two earlier attempts.** At first only the node waited. Old disks whose clocks were behind could then hand clients lower timestamps for as long as that lasted.
Next, a timestamp over 15 s ahead of the clocks counted as proof. That still condemned the latest disks for good, if the clocks had been ahead while the old ones ran, or were behind when the latest came back.

**Three faults of the wait,** which a review found. It aged history, so a long one let every hold lapse while no consumer could read. It is now recorded as a leap.
The nodes counted as healthy and one as the oracle, so `RangefeedNoOracle` did not fire. And the error said only to correct the clocks, though a running oracle follows a large correction only once it is confirmed.

**Tests.** `TestATimestampFromOldDisksDoesNotCondemnTheLatest`, `TestTheLatestDisksWaitOutATimestampThatIsFarAheadAndThenServe`, `TestTheWaitForATimestampAgesNoHistory`
and `TestAnOracleThatWaitsForATimestampCountsAsNoneAndGoesOnOnceItsClocksAreConfirmed`.

**Cost.** One more field in the oracle's record. If the old disks ran with clocks that were ahead, the cluster is down for that long. If the clocks then leap past the timestamp, that stretch counts twice, which only keeps history longer.
A setback that only a timestamp shows now begins a new timeline, and does not stop control for good. It did that before too, if the oracle had claimed its place before the node came.
Until a node has told it, and for a quarter of a second more, control may still hand out timestamps below one that the node has heard.
`TestOldDisksWithASlowClockRepeatNoTimestamp` shows that, and is marked as expected to fail. To wait for a store would not close it, since what a store has saved trails by seconds, and it may have been restored too.

**Why no fix is possible.** Take a cluster that is stopped and copied, and is started from those disks with its clocks at some time. In one world that is its first start, and it must hand out timestamps, or no store could join. In another, the originals ran first, with later clocks.
The disks, the clocks and every message are the same in both, so the timestamps are. Recorded histories change nothing in that, since the record of the later run is on the disks that were put away.
They do limit the harm. A store that has heard of that run never works with the old disks, and a position from it names a timeline which they lack.

**An overflow.** The same review found that the wait added a request's count to the awaited timestamp. Just below the largest timestamp that sum wrapped round, and the oracle served on.
It subtracts instead. `TestTheWaitForOneOfTheLargestTimestampsDoesNotEnd` fails with the sum put back.

**A confirmation that fell short.** If the clocks were confirmed and the awaited timestamp still lay ahead, `rangefeed clock confirm` waited, and then said that timestamps had not reached the clocks' time yet. That was untrue, and invited another try.
If that timestamp is over 30 s ahead, the answer is now a 409 which gives both times, and says what to do. The confirmation is recorded all the same. The test is `TestAConfirmationThatFallsShortOfAnAwaitedTimestampSaysSo`.

# A disk that had been set aside undid a move

**Symptom.** Found by reading. Store 2 went on for a while unheard by control, and was then started from an earlier copy. That copy took part in a move from store 1 to store 4, which store 3 missed. Then the first disk was put
back, store 1 was given up and store 4 was away. Stores 2 and 3 elected a leader, and a scan lacked an acknowledged commit, although only one of the range's present disks was bad.

**Cause.** [A move has control record counts of synced writes](an-old-disk-and-a-witness-that-had-left.md), so that no disk which is ignorant of it is admitted. But a count orders only the copies of one history.
The disk that was set aside had counted more writes, and none of them was the move.

**Fix.** A store writes its incarnation to its disk before it does anything else, and shows it when it next joins. Control records the incarnation with a move's count, and refuses a disk from an earlier one.
A disk from a later one descends from a disk that was admitted after the record.

At first this also refused a disk that named no incarnation. A build from before the fix has the same format and protocol, so if control was replaced first and a range then moved,
stores had their sound disks retired at their next start. Such a disk is now judged by its count alone, as `TestADiskThatNamesNoStartIsJudgedByItsCount` shows. Every start of this build leaves an incarnation.

**Cost.** One more sync at each start. The request to join, the roster and a store's identity each have a new field.

**Tests.** `TestADiskThatWasSetAsideBeforeAMoveIsRefusedWhateverItsCount` lost the commit on real processes without the fix. It adds the unheard writes to the copy by hand.
See also `TestARecordRefusesTheDisksOfEarlierStartsWhateverTheirCounts`. The joins in `TestARecordedCountBindsLaterJoinsAndNoneThatCameFirst` now name their disk's incarnation.

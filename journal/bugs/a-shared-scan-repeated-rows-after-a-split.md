# A shared scan repeated rows after a split

**Symptom.** Partitioned snapshots were read while ranges split, and compared with the writers' record. Of 47 readers, two with `snapshot=rolling` got about 200 rows twice, with no error.
Twelve with `snapshot=true` got rows out of order, which the Go client noticed. No row was missing, and none had a wrong value.

**Cause.** After a split, a call for one range's rows covers two. The caller goes on from the first key that was left unread, so an answer must have no rows beyond that key.
A read by one partition stops only when its allowance is spent, and that also keeps it out of the second range. A [shared read](../../journal/shared-scans.md) can stop sooner: when another partition's
allowance is spent, or where an earlier read ended. The call then spent the rest of its allowance in the second range, and the next calls read those rows again.

**Fix.** A read that stops short of its span's end uses up the call's allowance.

**Test.** `TestEachRowComesOnceAndInOrderWhenCallsCoverSeveralRanges`.

# Rollbacks that free no lock were not paced

**What happened.** Such rollbacks got a class of their own in admission, behind new work. The rule that turns a large ending into a bulk one
looked only at the classes before it. So a client could have stores write megabytes of rollback records in a tick, which the pace of bulk writes is there to prevent.

**How it was found.** By review. A flood of them with keys of 4 KB did not hold the checkpoint beyond promise 12, on a machine too busy to send more than 55 MB a second.

**Fix.** A large rollback is a bulk ending, whether or not it frees a lock. `TestLargeRollbacksThatFreeNoLockKeepToThePaceOfBulkWrites` saw three ticks' worth written in one without that.

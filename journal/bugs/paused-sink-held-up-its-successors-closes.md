# A paused sink held up its successor's closes

**Symptom.** After a copy froze while it closed a period, its successor showed `running` and closed nothing.

**Cause.** Periods are closed on a second connection. That had no advisory lock, so the successor did not end it, and waited behind its row locks.

**Fix.** It has a lock of its own. The owner of the progress ends whichever session has that, each time that it closes, so a copy that wakes and freezes again does no harm either.

**Cost.** Each connection that closes periods takes one more round trip, for the lock. A copy that is only slow for three seconds while it creates the tables loses its connection too.

**Test.** `TestWrongBills/CopyThatIsPausedWhileItClosesAPeriodDoesNotHoldUpItsSuccessor`.

**A sibling.** A copy that was paused while it created the tables held up its successor for good, since it had no lock to be found by yet. PostgreSQL now ends that one transaction once it has been idle for three seconds. `TestCopyThatIsPausedWhileItCreatesTheTablesDoesNotHoldUpItsSuccessor` shows it.

# A scan of the latest values waited for a lock with an empty value

**Found by** a tester of the fixes.

**Symptom.** A Go scan at the highest timestamp failed after 42 s with "resolve lock timeout" if a live transaction had a lock with an empty value in it or under it.

**Cause.** Since [an earlier fix](the-stock-scan-missed-a-locked-empty-value.md), such a lock stops the whole page until it has been pushed above the reader. Nothing is pushed above the highest timestamp.
A get passes the lock by naming it in its next try, but the Go scanner names none.

**Fix.** The store treats such a scan as if it had named every lock. It passes each whose transaction was still open when the scan came, and asks the primary if need be.

**Cost.** The scan waits at the store for the word of a primary in another range, where its client used to ask.

**Tests.** `TestAScanOfTheLatestValuesPassesALiveLockWithAnEmptyValue`.

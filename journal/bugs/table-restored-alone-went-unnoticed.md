# A table that was restored alone went unnoticed

**Symptom.** Found by reading. If a table of PostgreSQL's was emptied or set back without the sink's progress, or `pg_restore` had not reached it yet, closed periods gave short bills and states with no error. A sink without `--history` never noticed. `--resend` took a load that was under way for the one that it asked for.

**Cause.** Nothing tied a table to the progress between two closes.

**Fix.** The progress names each table's last row, last deleted key and last change. The functions look for those in every call, and the sink on each connection and whenever a table's file has changed. Object ids would not do, since a sound dump changes them.

**Cost.** One more round trip for each commit, and a few lookups for each answer: with a million changes, about 15 ms, and more while their index has not been summarized. A table's states are errors while it is sent again.

**Test.** In `TestWrongBills`: `TableThatIsSetBackAloneIsNoticed`, `TableThatIsEmptiedUnderASinkWithoutHistoryStopsIt`, `ResendLoadsAllOfATableThatWasEmptiedDuringItsLoad` and `DatabaseThatIsBeingRestoredGivesNoBill`.

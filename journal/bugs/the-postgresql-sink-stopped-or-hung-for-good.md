# The PostgreSQL sink stopped or hung for good

**Found by** a tester of the sinks.

**Symptom.** With large typed fields, a restored sink took gigabytes and never went on. A copy that was paused in a close blocked its successor's edit, and so all readers. In `SQL_ASCII`, one escape in JSON stopped the sink without naming a key.

**Cause.** Columns were worked out 5,000 rows at a time, whatever their size. Only a close evicted the old closing session, and closes wait for the edit. That error was not known as a refusal.

**Fix.** A batch also ends at 8 MiB, and the cursor goes back to where it did. An edit first ends its partition's closing session. The error refuses its key.

**Cost.** Rows beyond a batch's end are fetched twice.

**Tests.** `TestClosedAnswersStay/LargeColumnsAreFilledInInPieces`, `/CopyThatIsPausedInACloseDoesNotHoldUpAnEdit` and `/EscapeThatTheEncodingCannotHoldIsALetter`.

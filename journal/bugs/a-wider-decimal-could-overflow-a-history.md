# A wider decimal could make a history too wide

**Found by** a tester of billing, by reading.

**Symptom.** An edit that widened many decimals was taken, though a change might then not fit one of PostgreSQL's pages.

**Cause.** The width was checked only if a table gained a column.

**Fix.** Any edit is refused that makes a history too wide. One that was too wide already may still be widened, since billing may need that to go on.

**Test.** `TestAHistoryIsNotWidenedBeyondWhatAPageHolds`.

# A table that was added after an upgrade lacked its keys

**Found by** a tester of the fixes.

**Symptom.** With `--history`, a table was added for keys that fitted none, in a destination of format 2. If the earlier release had once dropped a table for those keys, the new one stayed empty, and its closed states were wrong with exit code 0. If such a key had a letter and had then been deleted, the letter could not be replayed, and could only be discarded.

**Cause.** Such a table gets no snapshot, since each version of its keys is a letter. That holds only in format 3. Format 2 made no letters for the keys of a table that it dropped, and wrote the delete of a key that fitted no table to the history of another.

**Fix.** The takeover of a destination that has dropped a table records that its tables are unswept, until they are sent again. A table under such a prefix gets a snapshot, or is refused if its keys have letters. The replay moves a letter's delete to the history of the key's table.

**Cost.** One `--resend` before letters of such a destination can get their table, even if it has lost nothing. If that meets a key that was passed over, the key must be deleted and discarded, or else the letters must.

**Tests.** `TestVerdicts/KeysThatTheEarlierFormatPassedOverReachTheirTable`, `LettersOfTheEarlierFormatAreBilledAfterAResend` and `DeletedKeyOfNoTableIsBilledAfterATakeover`.

# Changes that fitted no table were never billed

**Found by** an outside tester.

**Symptom.** With `--history --dead-letter`, changes were set aside because their key fitted no table. Once that table was added, as the letters advised, they were dropped, and their periods closed without them. We reproduced it on f9a35a2.
One could read the promise as leaving out a table that is added late, but the page says that each letter is replayed and that only the operator gives one up, so it is a bug.

**Cause.** The replay took a letter whose key now had another table to have been brought by that table's snapshot. A snapshot has only the latest values, and is billed in no period. The close took every missing change for a discard.

**Fix.** The replay offers every letter, whatever table it names. A table that is added under a prefix which the sink already reads gets no snapshot: every version of its keys is a letter, so the replay fills it. A delete of such a key waits behind its letter.
Any other table that would begin after one of its letters is refused. A commit fails if a stored letter is gone without having been written or discarded, and a period closes only if what it lacks equals the recorded discards.

**Cost.** The progress has format 3. A stray key's deletes count towards the limit on letters. A wider table must wait until the letters have a narrower one, or are discarded.

**Tests.** `TestVerdicts/ChangesThatFittedNoTableAreBilledOnceTheyHaveOne`, `/TableThatWouldBeginAfterItsLettersIsRefused` and `/PeriodStaysOpenWithoutARecordOfItsDiscards`, and `TestReplayLeavesOutWhatTheDestinationMustNotGet`.

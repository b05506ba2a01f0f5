# A discard gave up too much, and left no record

**Found by** a tester of the sinks.

**Symptom.** `--discard-until` gave up a sound amendment because another that was refused too had followed it. A `--discard KEY` that was left on the command line gave up a letter that had come to fit. `--resend` wrote a discarded version into closed states.
A sink without `--history` obeyed `RANGEFEED_DISCARD_UNTIL` after saying that it had no effect.

**Cause.** Any other value counted as a correction, a named key's letters were given up without being offered, and nothing recorded a discard.

**Fix.** A correction is a delete, or a value that the table takes on trial and that is no letter. Every letter is offered first. If one of a named key is taken, the start is refused, and `--discard KEY@TS` gives it up regardless.
Each discard is a row of `NAME_discards` in the same commit, which a resend and the close consult. Only a destination that keeps every version takes orders to discard.

**Cost.** One more table, and two round trips for each discard.

**Tests.** `TestVerdicts/DiscardTakesNoMisfitForACorrection`, `/LetterThatFitsIsDiscardedOnlyByItsTimestamp`, `/ResendLeavesOutADiscardedVersion` and `/EarlierFormatIsTakenOverWithItsLettersAndDiscards`, and `TestDiscardHasNoEffectWhereACorrectionSettlesALetter`.

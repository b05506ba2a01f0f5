# A new sink took a stopped one's hold

**Symptom.** A sink of another destination could take the name of one that had stopped, or finished an `--until`, and move its hold past the history that it still needed.

**Cause.** Control freed the name with those states. A sink also took two seconds of silence for consent, went on when its reports were refused, and could share `NAME.periods` with another's partitions.

**Fix.** Only `consumer delete` frees a name, and partitions share their sink's. A sink waits for the answer, and ends before its next acknowledgement if a report is refused.

**Cost.** To use a name for a new destination, run `rangefeed consumer delete` first.

**Test.** `TestNameIsOneDestinationsAndItsLettersOutlastARestart`, `TestSinkAndAnothersPartitionsDoNotShareANameUntilItIsReleased`, `TestSinkMovesNoHoldUnderANameThatIsAnothers` and `TestWrongBills/NameOfASinkThatHasFinishedIsNotFree`.

# A column that was altered by hand gave wrong bills

**Found by** a tester of the sinks.

**Symptom.** A column that was dropped and added again stayed null for good. One that was narrowed under a running sink rounded, and its period closed.

**Cause.** The sink took the progress's word for a column without a comment, and compared types only as it connected.

**Fix.** A column that has lost its comment, in files that the sink has passed, is filled in again. After a rewrite the sink compares the columns, and connects again to mend them.

**Cost.** Deleting a typed column's comment costs a fill. Between the alteration and the sink's next look, answers still have what was left in the column.

**Tests.** `TestClosedAnswersStay/ColumnThatIsPutBackByHandIsFilledIn` and `/ColumnThatIsNarrowedUnderTheSinkRoundsNothing`.

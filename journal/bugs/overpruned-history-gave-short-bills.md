# A history that was pruned too far gave short bills

**Symptom.** If changes of a closed period were deleted, or restored a second time, its bill and all earlier states were wrong for good, with no error. The guide only warned of it.

**Cause.** A period's changes were checked once, at its close.

**Fix.** The close stores each table's number of changes, and every answer counts again those that it reads. The period's own count would not do, since it covers all tables, and a bill would then wait for another table's edit.

**Cost.** One more scan of those changes for each answer, and one row for each table and period. Periods that an earlier version closed had no number, and were not checked. Each start now counts those, and is refused unless its tables' counts add up to the period's own.

**Test.** `TestAlteredTables/HistoryThatLacksOrRepeatsChangesGivesNoAnswer` and `TestPeriodsThatWereClosedWithoutCountsGetThem`.

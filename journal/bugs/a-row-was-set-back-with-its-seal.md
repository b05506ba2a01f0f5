# A bill took back a value that had been set back with its seal

**Found by** us, as a limit of the design of seals. A review pointed out that a large ledger could so bill from a row that nothing had checked.

**How it showed.** A row and its seal were both put back to an earlier version. The key's next change took back the old value, and the period closed.

**Cause.** A close compared the books with the sum that the lanes had kept of their seals, and not with the seals.

**Fix.** The close sums the table of seals too. Each previous value matches its seal, and the seals add up to the books, so no previous value is unchecked when a bill answers.
That is one scan of a narrow table at each close. [The receipts' entry](../receipts-for-closed-periods.md) has what it costs.

**Test.** `TestNoBillTakesBackAValueThatWasSetBackWithItsSeal`.

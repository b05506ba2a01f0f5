# A close did not check previous values

**Found by** a tester of the sinks.

**Symptom.** A trigger rounded `before_amount`, and a period closed with 50.40 in place of 50.00. A row that the disk had damaged was amended, and its period closed with a credit to a carrier that does not exist.

**Cause.** A close that read only the changed keys took their opening versions from the history's previous values. The other side of the balance subtracts the same values, so they cancelled.

**Fix.** Every close adds up every row, as at ee6a5eae. [The entry on closes](../closing-a-period.md#why-it-was-taken-out) has the other options and the cost.

**Tests.** `TestACloseNoticesEveryOtherWrite`.

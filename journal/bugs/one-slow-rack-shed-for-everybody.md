# One slow rack of three made the whole cluster shed

**Symptom.** In the limiter's own test, nine stores in three racks refused 94% of all transactions while one rack was slow and two were idle. It was not seen on real processes.

**Cause.** The limiter went by the upper quartile of the stores' delays, and a rack of three is a third.

**Fix.** It goes by the delay that two stores in three stay within.

**Cost.** An overload of between a quarter and a third of the stores is now refused by those stores, and not by the oracle.

**Test.** `TestOneSlowRackOfThreeDoesNotShedTheWholeCluster`.

# A small transaction cost one of the largest its last prewrite

**Symptom.** Of three transactions at the limits, one was now and then refused with "too many locks", at its very last prewrite.

**Cause.** Three such fill a store exactly. Any other writer's single lock, if it was there at that moment, put the sum over the limit, and only small transactions could use the reserve.

**Fix.** The large transactions together may go as far into the reserve as one writer may: 512 keys and 512 KiB. A store's greatest total is as it was.

**Cost.** Beside three such transactions, small ones have one writer's share less of the reserve.

**Test.** `TestASmallTransactionDoesNotCostOneOfTheLargestItsLastPrewrite`.

# A recount used up the allowance for wide transactions

**Found by** a tester who ran transactions over more than four ranges for minutes.

**Symptom.** A lone transaction of 20 keys took 7 ms at first and 65 ms afterwards, on an idle cluster, until the stores restarted.

**Cause.** Every two seconds a store counts its locks afresh. It set two totals to zero first, but not the third, so each pass added the open wide parts again. At the limit, every wide transaction fell back to two phases.

**Fix.** The totals are one struct, which the recount replaces whole. What is in flight is counted apart. The other recounts of the quota and of a node's intake were read, and leak nothing.

**Test.** `TestRecountsDoNotUseUpTheAllowanceForWideParts`.

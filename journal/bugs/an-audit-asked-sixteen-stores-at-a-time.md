# An audit asked only sixteen stores at a time

**Symptom.** By estimate, an hour's audit on 400 stores would take 47 minutes to nine hours, and `rangefeed audit` gives up after 30 minutes. No period closes without one. It was never run at that size.

**Cause.** Sums shared the limit of scans, which is there for the memory that their answers take. [Replays](../long-replays.md) had been freed from it, and sums had not.

**Fix.** A sum's answer is two numbers, so up to 512 stores are asked at once. The same estimate then gives 2 to 22 minutes.

**Cost.** An audit now keeps every store's budget for scans busy, for a shorter time.

**Test.** `TestAWideScanAsksEveryStoreAtOnceAndGetsValuesLargerThanItsCalls`, whose stores now answer a sum too only once all forty have been asked.

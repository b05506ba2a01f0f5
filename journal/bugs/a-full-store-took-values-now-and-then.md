# A full store took values now and then

**Found by** an outside tester's check of deletes, which filled three stores until they refused values, and five seconds later found that they took one.

**Cause.** A store was full below its reserve, and not full one byte above it. What is yet to be flushed counts at its whole size, so each flush gave a little back.
At that line a store took and refused values in turn, took and gave up its leaders, and came and went in `status`.

**Fix.** It stays full until it has a quarter more than its reserve, or is restarted.

**Cost.** Up to 256 MiB more must be freed before values are taken again. A compaction that dips into the reserve leaves a store full, if it has less than that to spare.

**Test.** `TestAFullStoreStaysSoUntilItHasGainedMoreThanALittle`.

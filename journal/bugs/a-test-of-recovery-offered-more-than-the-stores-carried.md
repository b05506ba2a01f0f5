# A test of recovery offered more than the stores could carry

**Found by** CI, in which the row "our own client recovers" committed 1,395 a second at its end, where it needed 1,500.

**Symptom.** On that day's cores the row failed in about half of its runs, at `f9a35a2` as well.

**Cause.** The test was wrong. It offered 3,000 a second after the surge, which was chosen for stores that carry 5,000. These carried about 2,000, so the overload had no end to recover from.
With no surge at all, `f9a35a2` committed 1,439 of the 3,000.

**Fix.** The row first measures the stores' peak through the stock client. Its ordinary load is still 3,000 on cores that carry 4,500, and otherwise 1,100. The surge and the times are unchanged, and 80% must now commit, where it was 50%.
At about 1,100 a second, `client/kv` recovered in every run. With its cure disabled, wholly or in part, it ended below 430 in seven runs of seven.
Somebody else checked this, and turned down a first version whose load was 60% of the peak: the readings vary so much that it could both miss the bug and fail without it. Nobody has run the new row on cores that carry 4,500.

**Cost.** The row takes a few seconds more. On slow cores it no longer measures an overload that never ends. There, the present `client/kv` ended below 700 a second in three runs of five, and earlier ones in two of seven, which is too few runs to tell them apart.

**No regression showed** in eleven later pairs of alternating runs, with the stores on one core, three writers on three, and a surge to 9,000 a second that fell to 3,000 or 1,800. The machine's other work starved both sides.
In the last five seconds the client of `f9a35a2` committed nothing in every run, and the present one 4 to 521 a second. Over a whole run it committed 1.9 to 12 times as much. Five pairs shared the present nodes, and in six each client had its own release's.

**Tests.** `TestAnOverloadOfRealProcessesKeepsThePromises`.

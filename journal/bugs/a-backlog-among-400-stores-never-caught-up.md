# A backlog among 400 stores never caught up

**Symptom.** 400 stores with 150,000 ranges took 500,000 changes a second, and six shards of capture had two nodes each. A consumer stalled for 60 s, beyond capture's disk of 512 MiB.
In the next 65 s its checkpoint gained about 2 s. Cores were idle everywhere, and the twelve nodes read only 825 MB from the stores.

**Causes.** The nodes' counters showed one slice of 50 ms every three to five seconds, and cursors that came and went.

| Cause | Fix | Test |
|---|---|---|
| A Go reader left a node on which it was falling further behind, or whose twin was a little further on. The next node began again with its smallest slice, so the reader left that one too | A reader that is over 5 s behind its node leaves it only if that node stands still, or after 30 s without a gain. Python and Java read through a node that uses the same code | `TestAStreamThatIsFarBehindLeavesOnlyANodeThatStandsStill`, `TestAReaderThatIsCatchingUpGivesItsNodeTimeToGatherSpeed` |
| Only spools asked all the stores at once. A slice asked 16 at a time, which is 25 rounds | Every scan asks them all. A node's scans share 512 small answers, so memory is as it was | `TestAWideScanAsksEveryStoreAtOnceAndGetsValuesLargerThanItsCalls` |
| A few leaders are always moving. One span around all of them had control list nearly all ranges, in 74 pages, for each round of each scan | Gaps that are far apart are asked for separately | `TestAFewLeadersThatHaveMovedDoNotHaveEveryRangeListedAgain` |
| A call for 64 KiB could also pass over only that much. A store fetched the values of the other five shards too | A small answer may take as much work as a large one, and fetches only its own values | `TestASmallAnswerMayPassOverMuchAndFetchesNoOtherShardsValues` |

The causes were found by reading the code beside those counters, so the share of each is not known.
That disk also had no room for a spool, which needs about 600 MiB at a `--memory` of 2 GiB. [Backlogs](../backlogs.md) has the figures.

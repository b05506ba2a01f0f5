# A queue outlasted its deadlines

This bug is open.

**Found by** us, when we ran the script of [a tester of reads](a-surge-of-look-ups-collapsed-our-writer.md) on two cores in place of four.

**Symptom.** 20,000 callers of `client/kv` each began a transaction as soon as the last had ended, with a deadline of ten seconds. They and their cluster shared two cores.
The first ten seconds had about 1,200 commits a second. The last twenty had 0 and 291 in all, in two runs, while another process committed at once. With 8,000 callers they had 14,855. `d2c6d7c4` committed none at all.

**Cause.** [The gate](a-go-writer-never-recovered-from-a-burst.md) lets calls in by their order of arrival. Once its queue is as long as the deadline, each gets in just too late, and its failure costs as much as a commit.

**At first** we weighed three fixes, and made none.

- To let the newest call in first would starve callers that have no deadline.
- To let every eighth in from the back would keep some commits going. But all others would wait a seventh longer, so loads that just meet their deadlines today would collapse.
- To drop calls that have too little time left is the right cure. But the stock `Begin` has no context, so the gate cannot see its deadline.

**Test.** `TestABusyProcessFinishesSomeCallsThoughItsQueueOutlastsTheirDeadlines`.

## The fix

`kv.Connect` got [a window](../the-writers-window.md), which sees deadlines. The gate of `kv.Open` now lets the newest call go first while its oldest has used half of its time. `Begin` has no context, so there that takes 7.5 s, and a call that is passed over fails after 15.
Our first rule waited for a call to give up in the line, and did nothing: calls that are let in at their deadline fail at once, which keeps the line moving just fast enough. Only the gate's model has been run.

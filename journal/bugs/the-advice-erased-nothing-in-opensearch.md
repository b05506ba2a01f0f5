# The advice erased nothing in OpenSearch

**Who found it.** An outside test of the connectors.

**How it showed.** After one driver of 3,000 had been erased, and the manual's `_forcemerge?only_expunge_deletes=true` had been sent three times, a suggester and an aggregation still gave the name through the alias.

**The cause.** That request skips each segment in which under a tenth of the documents are deleted. No test had followed the advice.

**The fix.** The steps first set `index.merge.policy.expunge_deletes_allowed` to 0, and are repeated once OpenSearch has stopped keeping the document for its replicas. `max_num_segments=1` works too, but rewrites the whole index into one segment that is hardly ever merged again.

**The test.** `TestTheManualsStepsEraseARowFromOpenSearchsSegments` sends the requests that the page has.

**Still open.** The same test of the connectors found that `*,-trips` finds the deleted keys of `trips`. The pattern matches the hidden index, and the exclusion removes only the alias with its filter. Hiding cannot cure that, and only real deletes would. We have not tried those, since the check after a restore reads the tombstones to find deletes that the cluster has lost. The story `NoSearchFindsADeletedKey` has the mark.

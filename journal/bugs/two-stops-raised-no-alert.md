# Two kinds of stop raised no alert

**Found by** a tester of the operator's tools.

**Symptom.**

1. Give each of three stores a disk of 1 GiB, and fill it with another file but for 60 MiB. Every write is refused. `status` says `ready` and `active`, no refusal is counted, and the expression of `RangefeedDiskFilling` gives 99% of room left.
2. Reshard capture with a slip, so that two new nodes are `0/2` and none is `1/2`, and stop the old node once `status` shows the new ones up. Every feed of all keys stands still.
   Its heartbeats have `held_by: null`, and `status` shows the new nodes on time. No alert has that condition.

**Cause.**

1. The alert divides the free room by that plus the store's own data, so other files count for nothing. Control hears that a store is short of room or full, and uses that only for placement.
2. Nothing checks that the capture nodes which are up cover all keys.

**Fix.** These are proposals, and have not been made.

1. Show a store that is short of room or full in `status` and in a metric, and alert on that.
2. Have control name the shards that lack a node, in `status`, on the page and in a metric with an alert.

**Tests.** `TestStatusShowsAStoreThatRefusesValuesForWantOfRoom` and `TestStatusNamesAShardThatHasNoCaptureNode` are marked as expected to fail.

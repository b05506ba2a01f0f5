# Two kinds of stop raised no alert

**Found by** a tester of the operator's tools.

**Symptom.**

1. Give each of three stores a disk of 1 GiB, and fill it with another file but for 60 MiB. Every write is refused. `status` says `ready` and `active`, no refusal is counted, and the expression of `RangefeedDiskFilling` gives 99% of room left.
2. Reshard capture with a slip, so that two new nodes are `0/2` and none is `1/2`, and stop the old node once `status` shows the new ones up. Every feed of all keys stands still.
   Its heartbeats have `held_by: null`, and `status` shows the new nodes on time. No alert has that condition.

**Cause.**

1. The alert divides the free room by that plus the store's own data, so other files count for nothing. Control hears that a store is short of room or full, and uses that only for placement.
2. Nothing checks that the capture nodes which are up cover all keys.

**Fix.**

1. `status` and the page name the stores that are full, and `status` those that are short of room, by their own word. `RangefeedStoreFull` and `RangefeedStoreShortOfRoom` alert on that. `ready` is unchanged, since the runbook's way to replace such a disk waits for it.
2. `status` names each shard that lacks a node, even while an older set is whole, and so before the operator stops that. The page and `RangefeedShardMissing` say when no set is whole. A heartbeat's `held_by` still names only ranges.

**Cost.** Two more series for each store, on each control node.

**Tests.** `TestStatusShowsAStoreThatRefusesValuesForWantOfRoom`, `TestStatusNamesAShardThatHasNoCaptureNode`, and a case in `deploy/prometheus/alerts_test.yml`.

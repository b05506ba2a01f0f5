# Each capture node lacked another store, and neither had a checkpoint

**Found by** a tester of the core.

**Symptom.** The link between the racks of two capture nodes broke, so that each lost a different store. No feed had a checkpoint until it was mended, though every range had a quorum.

**Cause.** Control took a store for heard if any node of the shard heard it. A checkpoint needs one node that hears every leader.

**Fix.** Control goes by the one node of each shard that hears most stores, and by the lowest address among equals. The stores that this node does not hear hand over their leaders.

**Cost.** Those stores lead nothing until 30 s after the cut has ended.

**Tests.** The row "each node lacks another store" of `TestAStoreIsSlowOnlyIfNoSoundCaptureNodeOfAShardHearsIt`. That case used to expect that nothing moves, which was the bug. A new row expects that where one node does hear all.

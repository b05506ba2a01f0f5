# A frozen store stopped a feed in key order with previous values

**Found by** an outside test of the join.

**Symptom.** Two stores of one range froze. A feed with `order=key&before=true` then gave no change of any other range for over ten seconds. The join made that nearly certain, since it delivers just the changes that the silent store has yet to apply.

**Cause.** The lookup's deadline applied only between its rounds. Within a round it waited two seconds for a silent store, and each retry of the postponed changes did so again, on the feed's own goroutine.

**Fix.** A call is given up once it is 50 ms old and the node's own subscription says that one of its keys has no leader. A plain deadline lost, because a store that always needs longer would then never have been heard.

**Cost.** The feed still stands once, for the 700 ms in which capture notices the silence, and then for 50 ms at each retry.

**Test.** `TestALookupWaitsForASilentStoreOnlyUntilItsRangeIsUnled`.

# Status said that a zone's loss would be survived, when it would stop the cluster

**Found by** an outside test of placement.

**Symptom.** `status`, the page and the alert called a zone's loss survivable while another zone's disks were full, while the stores of the two other zones could not reach each other, and while the only capture node elsewhere reached no store. A permit for that zone was refused each time, for the right reason.

**Cause.** The zones had a judgement of their own, which asked only whether a node was up and had nothing to copy.

**Fix.** `listNodes` and `judgeStores` say which nodes are fit, for permits and for zones alike. A permit gives them the answers of a fresh roll call. `status`, the page and the metrics give them the stores' last reports, since a scrape must not wait for a store. A capture node that has not heard a running store for three seconds is now unfit for both, since leaders avoid that link only while they can. A cluster whose ranges are not known no longer counts as safe.

**Cost.** The verdict is cautious. A broken link between two stores counts against both, so it can also mark a zone whose loss would remove one end of it. A store that the answering control node does not hear is no longer counted on, and the alert takes the best of the three nodes' verdicts.

**Test.** `TestAZonesLossIsNotSurvivedOnStoresThatAreFullDamagedOrOutOfTouch`.

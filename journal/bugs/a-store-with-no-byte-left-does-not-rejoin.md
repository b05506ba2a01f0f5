# A store with no byte left does not rejoin

**Found by** a tester of the operator's tools, and shown again by a tester of the fixes.

**Symptom.** Plain writes fill one store, whose disk is smaller than the others', and a supervisor starts it again each time. Now and then that leaves not one byte free.
The store then ends two seconds after every start, and does not rejoin once its replicas have been replaced. Nothing is lost, and its ranges go on without it.

**Cause.** While it waits for room, its link to control goes on saving the file `cluster`, and a failure of that ends the process.

**A first attempt** let that save fail while the store was stopped. The store then learnt that it had been replaced, and set its data aside, but its successor had no room to start in.

**Fix.** The save may fail until the store has found room, since it acts on nothing that it hears until then. And a full store that has been replaced deletes its data at once.
It does so on the same evidence on which a successor deletes retired data: every range has had all its replicas elsewhere since this store was missed.

**Tests.** `TestAStoreWaitsForRoomThoughItsDiskHasNoByteLeft` and `TestAReplacedStoreWithNoByteLeftDeletesItsDataAndRejoins`.

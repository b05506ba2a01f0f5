# A store with no byte left does not rejoin

**Found by** a tester of the operator's tools, and shown again by a tester of the fixes. It is open.

**Symptom.** Plain writes fill one store, whose disk is smaller than the others', and a supervisor starts it again each time. Now and then that leaves not one byte free.
The store then ends two seconds after every start, and does not rejoin once its replicas have been replaced. Nothing is lost, and its ranges go on without it.

**Cause.** While it waits for room, its link to control goes on saving the file `cluster`, and a failure of that ends the process.

**Why it is open.** We tried letting that save fail while the store is stopped. The store then learnt that it had been replaced, and set its data aside, but its successor had no room to start in.
It would have to delete that data before it starts, and we did not want to change when data is deleted with so little testing.

**Test.** `TestAStoreWaitsForRoomThoughItsDiskHasNoByteLeft` is marked as expected to fail.

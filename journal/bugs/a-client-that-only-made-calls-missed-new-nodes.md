# A client that only made calls missed new capture nodes

**Symptom.** A sink started while its destination was down. The capture nodes were then replaced, as in a change of shards, and the sink never found the new ones.

**Cause.** The Go client began to watch for nodes only when it opened a feed, and a sink opens none until its destination answers.

**Fix.** Any call that succeeds begins the watch.
The watch binds the client to its cluster before it learns any address, as opening a feed does. At first it did not, and a client whose own node was down then took the time from another cluster's node at a learned address.

**Tests.** `TestAClientThatOnlyMakesCallsFindsTheNodeThatReplacesItsOwn` and `TestAClientThatOnlyMakesCallsDoesNotStrayToAnotherCluster`.

**Cost.** Such a client keeps one call open to a capture node.

# A client that only made calls missed new capture nodes

**Symptom.** A sink started while its destination was down. The capture nodes were then replaced, as in a change of shards, and the sink never found the new ones.

**Cause.** The Go client began to watch for nodes only when it opened a feed, and a sink opens none until its destination answers.

**Fix.** Any call that succeeds begins the watch.

**Test.** `TestAClientThatOnlyMakesCallsFindsTheNodeThatReplacesItsOwn`.

**Cost.** Such a client keeps one call open to a capture node.

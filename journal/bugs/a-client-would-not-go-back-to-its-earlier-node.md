# A client behind a proxy would not go back to its earlier node

**Found by** a tester of the readers, by reading.

**Symptom.** A Go client that only makes calls has reached one capture node through a proxy. Its connection breaks, and is made again to another, which then falls silent. The client dials again, finds the first node, and rejects it.
It waits until its pings time out, or for good if the silent node still answers those.

**Cause.** The client remembered which node had last described itself over the connection, and took that for the silent one. Only a reader asks again after each break.

**Fix.** It forgets the node whenever the connection is made again. A client with a `Dial` of its own is not told of that, and is as it was.

**Cost.** If such a connection then falls silent, the client takes a new one even to the same node, as it does at first.

**Test.** `TestAClientGoesBackToTheNodeThatItHadBeforeItsConnectionBroke`.

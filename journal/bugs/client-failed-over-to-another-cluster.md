# The client could fail over to another cluster

**Symptom.** Found by reading, then reproduced: a reader whose node had stopped went on receiving valid
checkpoints, with none of its changes.

**Cause.** The client remembers the addresses of other capture nodes, and an address can be reused by another
cluster. Timestamps are times, so that cluster accepted the resume point, and its digests matched its own feed.

**Fix.** The client keeps the id of the first cluster that answers and sends it with every call. Other
clusters' nodes refuse. Plain HTTP readers, the Python client among them, dial only the addresses given.

**Test.** `TestClientNeverFailsOverToAnotherCluster` in `internal/capture/serve`.

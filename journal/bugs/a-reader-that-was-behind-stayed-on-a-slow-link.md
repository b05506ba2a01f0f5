# A Go reader that was behind stayed with a node on a slow link

**Found by** an outside test of the clients.

**Symptom.** A backlog of 15 s took 70 s over a link of 1 Mbit/s, though the other node would have sent it in a second.

**Cause.** A reader that is catching up gives its node 30 s to gather speed from the stores. It could not tell that from a slow link.

**Fix.** A node that waits for the stores still speaks several times a second. So if most of the reader's waiting was for messages that each took over half a second, it does not wait out the 30 s. A link that carries each message sooner, and is still too slow, gets the whole time.

**A wrong first fix.** It judged only at checkpoints, and the outside test still failed: its backlog had none for 25 s. The reader now judges at heartbeats too.

**Tests.** `TestAStreamThatIsFarBehindDoesNotWaitForASlowLinkToGatherSpeed` and `TestAStreamLeavesASlowLinkThatBringsNoCheckpoint`.

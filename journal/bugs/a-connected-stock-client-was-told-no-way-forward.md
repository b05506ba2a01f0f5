# TiKV's Python client was told no way forward if it had connected before it was barred

**Found by** a tester of the writers, by reading, and then shown on real processes.

**Symptom.** The client is connected while a store restarts without `--allow-unsafe-clients`, or while the cluster is upgraded. From then on it writes nothing, as is intended. But each `begin()` says only that it has failed to connect to the control nodes, which are up, and no log says why.

**Cause.** That client drops the text of an error, and shows the members that it was told of when it first connected. Nothing that control can send it later reaches its user.

**Fix.** Control logs the refusal, with the client's address and the way forward, at most once a minute. [The clients' page](../../docs/writing.md) names the symptom. A client that connects anew is told the way forward, as before.

**Cost.** None.

**Test.** `TestTheWayForwardIsLoggedForAClientThatHadConnectedBeforeItWasBarred`.

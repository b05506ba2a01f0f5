# The owner of a transaction

A store hashes a name and the client's secret into a lock's owner. The name was that of the connection's certificate, so a client whose files were replaced became [two owners](bugs/a-renamed-writer-lost-keys.md). All stores must compute one owner for one transaction, also amid an upgrade.

| Option | Why it was not taken |
|---|---|
| Stores use the secret alone from cluster version 3 | They learn of the version at different moments, so the upgrade itself would tear commits |
| A new tag stands for the secret alone, and clients send it from version 3 | A cluster at version 2 stays unsafe. Each transaction must also keep its choice, and TiKV's Go client gives us no place for that |
| A client keeps its old certificate if the new one has another name | It stops for good when the old one expires |
| Control tells the client its name | The answer can be missing when the first transaction is sent |

These were only argued. **The choice:** a client reads the name from its first certificate, and sends it beside its secret. A store hashes that name in place of the connection's. Until a certificate is renamed, the owner is the one that every earlier store computes, so no cluster version is needed. The name need not be proved, since the secret is what keeps others out.

Two cases remain. A store of an earlier release ignores the name, so a renaming must wait until all stores are upgraded. And a stock TiKV client sends no secret. Its primary under one name and its secondaries under another are the same bytes as an impostor who locks a victim's primary first and commits it. The stores must roll the secondaries back in that case, and the primary's store does not know that there are any.

One cure for that case is left to try. A store could answer such a client's prewrite of secondaries only once it has heard that the same name holds the primary. That is safe against an impostor too. But it would add a question between stores, of about 20 ms, to every commit of a stock client that has certificates and spans ranges.

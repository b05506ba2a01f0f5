# A control node that was cut off kept our writer from healthy ranges

**Found by** a tester of reads.

**Symptom.** The first control node in the client's list lost its links to the other nodes, while clients still reached it. Then a range split, and its new half got another leader. Open clients of `client/kv` needed about 50 s to use that half.

**Cause.** That node answered look-ups promptly from its old directory, and `pdconn` kept to whichever node had last answered a call.

**Fix.** Each timestamp makes the node that gave it the first to be asked. The oracle has just shown that it has a quorum, and the client takes a timestamp at least every two seconds.

**Cost.** The oracle's node gets the look-ups, as it does from the stock client.

**Tests.** `TestLookUpsLeaveANodeThatIsCutOffThoughItAnswersThem` in `internal/pdconn`.

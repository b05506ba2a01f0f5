# The oracle never heard of a better successor

**Found by** a tester of the fixes.

**Symptom.** The stores reached only one control node, and that one was cut off from the oracle. Nothing committed until a link was mended, in two runs of three, although that node and the third were a quorum.

**Cause.** An oracle that hears few stores [makes way for a peer that hears more](two-control-nodes-handed-the-oracle-to-and-fro.md), but it knew only of the peers that answered it.

**Fix.** A node's answer to a roll call also says how many stores each of its own peers hears. If the best of those does not answer the oracle, the oracle makes way for the node between them, which passes the place on.
A node's own answer always outranks such hearsay, so the place cannot go to and fro.

**Cost.** A field in the hello and one in the roll call. Commits stop for about five seconds, and there are two changes of oracle.

**Tests.** `TestCommitsGoOnWhileTheStoresReachOnlyANodeThatIsCutOffFromTheOracle` and `TestAPeerStandsForAnotherOnlyIfThatOneIsSilent`.

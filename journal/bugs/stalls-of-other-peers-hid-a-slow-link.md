# Stalls of other peers hid a slow link

**Symptom.** On crowded cores, a zone whose links took 150 ms more kept its leaders, and every consumer's lag stayed at about 400 ms.

**Cause.** An echo counted as late only at four times the longest recent echo of the quicker peers.

**Fix.** It also counts if the peer's median is four times theirs, and at least 100 ms. [The journal of zones](../zones.md#a-slow-zone-among-stores-that-stall) has the first try.

**Test.** `TestALinkThatIsAlwaysSlowStandsOutAmongPeersThatStall`.

# Control stayed down long after a cut had healed

**Found by** a tester of the operator's tools.

**Symptom.** After the control nodes had been cut off from each other for a minute, nothing committed for 48 s more. When a firewall forgot their connections, that took 167 s.

**Cause.** etcd's streams have no timeout, so its messages waited for TCP's next retransmission.

**Fix.** The same as for [two wrong MTUs](two-wrong-mtus-stopped-timestamps.md): a node resets the connections of its peer port once in each standstill of eight seconds.
Commits then resumed within 5 s of cuts of 10 to 60 s, and 11 s after the firewall's fault.

**Cost.** As there.

**Tests.** `TestANodeThatSeesNothingCommittedHasItsPeersSendSmallPackets` shows the reset, and `TestControlLeavesConnectionsThatHaveFallenSilent` the cure.

# An oracle that nobody could dial stayed the oracle

**Found by** a tester of the core.

**Symptom.** A firewall shut one control node's `--listen` port. If that node was the oracle, nobody had a timestamp or a commit until the port was opened, though the other two were sound.

**Cause.** The oracle sends its rounds over connections of its own, so they were confirmed, and its peers heard it. Nothing asked whether anybody could reach it.

**Fix.** An oracle that hears under half of the stores asks its peers which they hear. If it has under half as many as one of them four times in a row, a second apart, it resigns and passes that one the lead of etcd.

**Cost.** The cluster still stands for about eight seconds. An oracle that is cut off from most stores is now replaced, where they used to go on by way of its peers.

**Tests.** `TestAnOracleWhosePortIsShutGetsASuccessor`.

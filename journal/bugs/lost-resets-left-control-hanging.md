# Control hung although it had reset its peers' connections

**Found by** a tester of the fixes.

**Symptom.** A firewall forgot the connections between the control nodes three times in a minute, and dropped their resets too. Control returned within ten seconds of the first two, and two minutes after the third.

**Cause.** A node [reset only the connections that it had accepted](a-long-cut-outlasted-itself-in-control.md). The peer that had dialled never heard of that, so its streams went on hanging, and etcd fell back on four senders of single requests.
Those have no timeout either, and each loss left some of them waiting.

**Fix.** In the same standstill, a node also shuts down the connections that it has dialled to its peers' ports. etcd has no hook for its dials, so they are found among the process's open files.

**Cost.** A look-up of the peers' names and a system call for each open file, once in each standstill.

**Tests.** `TestANodeThatSeesNothingCommittedHangsUpOnPeersWhoseResetsAreLost`.

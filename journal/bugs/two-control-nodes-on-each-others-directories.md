# Two control nodes that started on each other's directories stopped the cluster for good

**Symptom.** [The check of the promises](../checking-the-promises.md) gave two control nodes each other's intact directories for four seconds, as if their volumes had been attached to the wrong machines, and then their own again.
From then on all three said that a majority of the disks were behind, and there was no later disk to put back. The stores' data was whole, but nothing could be read or written.

**Cause.** A directory named its cluster, and not its node. So each node ran, and its peers remembered the other directory's age under its address. The younger disk then looked old at its own address, and so did the other at the wrong one.

**Fix.** The identity names its node's peer address. A node exits on any other's, before it speaks to a peer, and leaves the directory as it is. That also refuses a copy of a peer's directory. The directories of stores and capture nodes may be exchanged, as before.

**Cost.** One more field in `member.json`. A directory from an earlier build gets it when it is first used.

**Test.** `TestNodesRefuseEachOthersDirectoriesAndGoOnWithTheirOwn`. Without the fix, control gave no timestamp in the two minutes after the directories were back.

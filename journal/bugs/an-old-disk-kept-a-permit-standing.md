# An old disk kept a permit standing through an upgrade

**Found by** one run of `verify --previous-binary` with the fault `old-disk`. The upgrade waited three minutes for a capture node's permit that the lab itself held.

**Cause.** That run's directory was gone, so this is the one cause that we found by reading, and then showed. A permit ends when its node comes back with a new run, and the run's number is on the node's disk.
The fault copies a directory, and puts the copy back some seconds later. If the permitted restart falls in between, the node has its old run again before it has caught up, and seems only to have crashed.

**Fix.** The product is right to keep that permit, since the holder might not have used it, and its refusal says to release it. The lab's upgrade now does so.

**Test.** `TestAnUpgradeGoesOnAfterAnOldDiskHasUndoneAPermittedStop`.

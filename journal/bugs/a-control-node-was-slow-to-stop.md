# A control node was slow to stop

**Symptom.** A control node once took 9.6 s to stop on SIGTERM. That run's log was not kept.

**Cause.** We stopped control nodes 1,609 times, at random moments, one to three at once, and took the stacks of any that needed over 2.5 s. None of the 1,422 stops among peers that ran or had ended did.
Six of the 187 beside paused peers did, and all six were in the same place. Every four seconds, etcd's leader asks each member in turn for its version, and waits 5.6 s for one that is silent.
A stop waits for that round. With two silent peers that is up to 11.2 s, after half a second for passing on the lead. By our reading, a node that is rejoining can also wait 10 s for a silent peer's list of members.

**Fix.** etcd makes those requests without a context, on a transport of its own, so we first thought that nothing could end them. But control already knew how to hang up etcd's connections by their files.
While etcd stops, it now does so for each peer that is silent.

**Cost.** None. A connection that is still being dialled, as to a machine that is switched off, cannot be found that way, and takes up to 1.3 s for each peer.

**Test.** `TestAControlNodeStopsPromptlyThoughAPeerIsSilent`, in which the stop took 5.1 s before.

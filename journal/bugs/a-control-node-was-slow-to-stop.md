# A control node was slow to stop

**Symptom.** A control node once took 9.6 s to stop on SIGTERM. That run's log was not kept.

**Cause.** We stopped control nodes 1,609 times, at random moments, one to three at once, and took the stacks of any that needed over 2.5 s. None of the 1,422 stops among peers that ran or had ended did.
Six of the 187 beside paused peers did, and all six were in the same place. Every four seconds, etcd's leader asks each member in turn for its version, and waits 5.6 s for one that is silent.
A stop waits for that round. With two silent peers that is up to 11.2 s, after half a second for passing on the lead. By our reading, a node that is rejoining can also wait 10 s for a silent peer's list of members.

**Why it is open.** etcd makes those requests without a context, on a transport of its own, and five seconds of their limit are a constant. The only way round is to give up the directory while etcd still writes to it.
That would gain little. The node has closed its clients' port by then, and could not start again before the silent peer answers or is replaced. To kill it is as safe as any crash.

**Test.** `TestAControlNodeStopsPromptlyThoughAPeerIsSilent` is expected to fail. It took 5.1 s there.

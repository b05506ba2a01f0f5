# Status stays with a control node whose disk is slow

**Found by** a tester of the fixes.

**Symptom.** Each sync of the first node in `--control` took 400 ms. `rangefeed status` took 5 to 10 s, and often ended with "context deadline exceeded" and the address of a sound node. Timestamps and writes went on.

**Cause.** The admin client leaves a node only if its probe fails, and the probe touches no disk. Each of the reads behind a status waits while etcd commits to its database.

**Fix.** The client asks the next node too after two seconds, and takes the first answer. Merely leaving the first would not do, since without a quorum each node needs seconds to say what it waits for.

**Tests.** `TestStatusLeavesAControlNodeWhoseDiskIsSlow`.

# A mended link left the oracle no successor

**Found by** [a check of the promises](../checking-the-promises.md), which saw it once.

**Symptom.** We dropped all packets between two control nodes for 8 to 30 s, mended that, waited until `status` was ready, and paused the third node, which was the oracle.
Nothing could commit for 6.4 to 8.6 s, in all of four runs. Without the cut, it was 0.4 s.

**Cause.** The nodes' hellos use new connections after a cut, so `status` found all well. etcd kept its old ones, on which TCP was waiting ever longer between tries.
The two could elect no leader until that wait had ended, or control had hung up after eight seconds without a commit.

**Fix.** A node that hears a peer again after a second of silence hangs up those of its connections to that peer which carry nothing. The same runs, and one more, now take 0.4 to 0.8 s.
We did not hang up all of them, since a copy of the database may be what delays the hellos.

**Cost.** A few new connections after each cut or pause. It works only on Linux.

**Test.** `TestAConnectionToAPeerThatWasCutOffIsReplaced`.

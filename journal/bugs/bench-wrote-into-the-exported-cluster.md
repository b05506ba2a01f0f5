# `bench` wrote into the cluster that was exported for other verbs

**Found by** a tester of the operator's tools.

**Symptom.** Export `RANGEFEED_CONTROL`, as [security.md](../../docs/security.md) does. Write the keys `bid/0000000000` to `bid/0000000999`. Then run `rangefeed bench --rate 200 --stores 3 --ranges 100 --duration 3s`, which is like the help's example for a laptop.
Bench starts no cluster of its own. It cut the exported one into 100 ranges that never merge, overwrote a bid, put over 2,000 made-up changes into the feed, and exited with 0.
Before it began, the only sign was a warning that `--stores` has no effect. Without that flag there is none.

**Cause.** Every flag is set from its twin in the environment. For other verbs `--control` only says where the cluster is, but for `bench` it also chooses to write to an existing one.

**Fix.** `bench` takes `--control` only from the command line, and warns that it ignores the twin. `verify record` keeps its twin, since it has no cluster of its own, and writes only under its own prefix.

**Cost.** A script that chose the cluster for `bench` by the twin must give the flag.

**Tests.** `TestBenchLeavesAloneTheClusterThatIsExportedForOtherVerbs`.

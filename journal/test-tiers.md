# Tiers of tests

[One queue](scheduling-tests.md) has since replaced the stages that this entry describes.

**The problem.** The only gate was `.ci/run`, which took 28 minutes on 32 cores, so eight branches could not each pass it before a merge. It never ran the race detector.
Its test of a ten-minute pause, and its downloads, began only after `make test`. An expected failure passed whatever its test found.

## The quick tier

`make quick` selects by leaving out the packages that start clusters, so that a new package is in it unless somebody says otherwise.

Our first version ran all the simulation's default seeds. On two cores those took 505 s, `replica` took 253 s, and no other package took over a minute. People who share a machine have three or four cores each,
so the seeds now scale with the cores: each core takes a thirty-second of them. `replica`'s tests now run in parallel.

## The race detector

It runs on the quick tier's packages, at a low priority, beside the other stages. It makes them up to eleven times slower: `engine` went from 48 s to 532 on two cores, and `push` from 58 to 182.
The simulation has one goroutine for each seed, so we left it out. The first run found one race, in a test's scripted feed.

## Expected failures

A mark now has a pattern that the failure must match, and a panic fails the suite. We ran 26 marked tests unmarked to get their patterns.
We knew of one that panicked, the test of a torn transaction. The run showed a second: the test of a disk with no byte left called `Fatal` inside `sync.OnceFunc`.

A marked test that passes is still accepted, since several of these bugs are races or need crowded cores.

## What failed

We ran the whole of CI beside eight other workloads, to find breaks early. At a load average of 500, control nodes took ten seconds to start, and 35 tests had failed before we gave up.
We could not tell a break from a timeout, and the run slowed everything else. On a shared machine, run one package at a time.

## The whole run

At `fa8fb4c7`, on 32 quiet cores, `.ci/run` took 1,959 s. The stages that run in turn were the linter (20 s), `make test` (383), `test-awake` (1,234), `test-overload` (287) and the comparison (24).
The downloads (59), the sleeper (651) and the race detector (1,047) ran beside them. In `test-awake`, the fault runs took 684 s beside the other integration tests, and the heavy tests most of the rest, so those are the next to overlap.

## Making it shorter

A later run took 2,093 s, and 2,629 s on CI's machine, where the race detector was the last stage to end. These changes keep every test. We measured them one at a time on five crowded cores.

| Change | Reason | Gain |
|---|---|---|
| The engine pauses after a rewrite that frees nothing | [It rewrote a file for ever](bugs/an-idle-engine-rewrote-a-file-of-values-for-ever.md), also in the engines that tests of fatal errors leave open | Its longest test took 34 s in place of 82 |
| The engine's long tests and their seeds run in parallel | They used one core | With the first change, the package took 42 s in place of about 120 |
| Tests' JVMs have only the quick compiler, and the serial collector | Most live for under a minute | CPU seconds in one test each: Kafka 18 to 10, OpenSearch 38 to 27, Flink 22 to 19 |
| The heavy tests are dealt out to three runs, and no longer wait for the fault runs | Those of `hostile` ran in turn, and used under one core | Not measured by itself |
| The attacks on a node's memory run two at a time | They were the longest test of `make test` | Not measured by itself |

`GOMAXPROCS=4` for the nodes and sinks gained nothing on busy cores: two tests of PostgreSQL took 131 s of CPU with it, and 123 s with 32.

With all eight packages of outside systems at once, about 800 nodes ran, the disk stalled, and dozens of tests timed out on a busy machine. Three packages at a time took 700 s, with about 500 nodes at most and 29 GB of scratch in place of 41.

## The limit of the slow cluster's test

`TestAClusterThatIsTenTimesSlowerDoesNoMoreWorkForEachCommit` once required a usual median commit of at most 30 ms, and now allows 31. We looked for a slowdown behind that, and found none at the commit that first changed the limit.

| Commit | Seeds | Mean of the medians | Range | Over 30 ms |
|---|---|---|---|---|
| `ee6a5eae` | 23 | 29.78 ms | 28.45 to 30.15 | 3 |
| `801f06ce` | 8 | 29.77 ms | 29.37 to 30.14 | 2 |
| `6c0b2caf`, without the seeds that split turns | 8 | 29.90 ms | 29.57 to 30.38 | 3 |

So 30 ms lay within the spread between seeds, and the test's three had been under it by chance. Any change to the order of random draws is in effect another seed.
The simulation now also charges 0.75 ms for each lookup, which used to be free. Without that, four seeds had a mean of 29.52 ms in place of 29.80, which is within the same spread.
Seeds that split turns take 1.6 ms longer, but the test has none of those.

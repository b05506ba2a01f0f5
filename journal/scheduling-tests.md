# Scheduling the tests

**The problem.** CI refused about half of all changes, each time for another test, and nearly always for one that passed when it was run again.
Nothing bounded what ran at once. `go test` ran many packages side by side, each ran up to 32 tests, and each test started a cluster, so the load average reached 400 to 1,800.
All of them synced to one disk. Most random tests drew a new seed in each run, so passing before a merge said little about passing after it.

The last two failures showed the other kinds. One test demanded five dead letters, and one seed in ten leaves four if a snapshot comes last. Another closed a cluster and lost one of its ports before it opened the cluster again.

## Options for the cores

We built only the last two, so the others have no figures.

| Option | Why we left it |
|---|---|
| `clustertest.Start` takes cores from a pool of locked files | It misses the simulation and the race detector, which start no cluster. A test with two clusters can deadlock, a test's deadlines run while it waits, and nothing starts the longest first |
| Each test is pinned to two cores of its own | Most tests wait far more than they work, and use about one core. Sixteen at a time would take over 20 minutes for the waiting alone |
| Four groups of eight cores | Every test would meet a quarter of the cores on which it was written, and many limits of the product follow the number of cores |
| The queue below, with eight cores kept for the tests that judge time | [They still felt their neighbours](#cores-of-ones-own-are-not-enough). [The patch](scheduling-tests-timed-lane.patch) brings it back |
| **One process for each test, from one queue, booked by its recorded use** | Chosen |

The queue books three quarters of the cores. A test books what it used when it was last recorded, and at least one core for its first two seconds, while its nodes start.
Each test is a session of its own, so a kernel with automatic groups gives a flood of threads no more than any other test. The tests that judge time run last, alone.

**Files are in memory,** except for the tests that judge time and those of disks. A killed process keeps its unsynced writes on any file system, and the tests of power cuts have a file system of their own. No test failed because of that move.

**Seeds** follow from the Go sources and the test's name. We left out the other files, so that a change to the manual cannot make a test fail. A few tests still take filler text and ids from the global generator.

**Ports.** A cluster marks its ports while it is open. A test that closes one and opens it again now holds a second mark meanwhile. A child that is being forked holds every socket of its parent until it has started, so a cluster also waits up to a second for its old ports. We do not know which of the two caused the failure.

## What we measured

All runs were on one machine with 32 cores.

| Run | Beside it | Tests | Seconds | CPU seconds | Failed |
|---|---|---|---|---|---|
| The unit suite, with no recorded costs | Eight other workloads, load average 300 | 2,350 | 415 | 6,526 | None |
| The integration suite, with no recorded costs | The same, load average 1,300 | | Stopped after 750 | | Two trials of the largest transactions |
| The race suite, on twelve cores | Seven other workloads | 1,348 | 502 | 3,133 | None |
| All three, with the costs of those runs and eight cores kept | One to three other workloads | 4,155 | 1,345 | 30,495 | One of those trials, and two stories that shared a prefix |
| The same from a clean clone, with fresh costs | Nothing | | Stopped after 1,397, before the last three timed tests | | The overloads |

**We missed the aim of twenty minutes.** We had guessed that the tests mostly wait, and need about 15,000 CPU seconds. They need twice that, so 32 cores that were never idle would take 950 s, and downloads, the linter, compiling and the comparison add over 200. With the timed tests in turn at the end, we estimate the whole run at 33 minutes, against 28 before.
A profile of the whole machine was flat: two fifths of the time was in the nodes, and no function had over 4%. Starting the binary costs about 0.1 s of CPU, which every command of every test pays.
The largest costs are the fault runs (3,200 CPU seconds), the sinks' contract (2,450) and the overloads (3,050). The next things to try are a cheaper start, and running some of the timed tests side by side.

## Cores of one's own are not enough

We first ran the tests that judge time on eight pinned cores, beside the queue, which hid their ten minutes behind it. We had guessed that pinning would isolate them. It does not on this virtual machine, whose cores probably share their physical ones.

`TestNoWriterHoldsTheReadersOfACrampedCaptureNode` shows a known issue, and its mark excuses a backlog for 20 s but not for 40. It failed in both runs in which it shared its cores. In one, the backlog was 48 s.
On eight cores of its own it passed nine times of nine, with a backlog of 20 s when the other cores were quiet, and of 31 to 36 s when they were busy.
The overloads passed there in one full run. In the next, "twelve stores to a core" carried only 710 of its first 1,000 commits a second, and its checkpoint reached 16 s where its mark excuses 10.

So every such test runs alone, as most of them did before the queue. They keep their limits and seeds. That makes the verdict independent of other tests, and cures nothing in the product, which is still slow to recover on starved cores.

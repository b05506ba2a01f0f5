# How many commits the oracle can stamp

**The problem.** 1,000 stores at Harborline's rate would make 625,000 commits a second. With **simulated** stores (`go test ./internal/control -run '^$' -bench SequencedCommits/1000`, on 32 cores), the oracle stamped about 480,000, and fell seconds behind.
The benchmark offers that load for ten seconds, and divides by the time until the last stamp. So even an oracle that keeps up shows only about 615,000.

**Our wrong guess** was the garbage collector, since the oracle allocated an object for each vote, and used seven cores. A profile showed that one goroutine, which counts the votes, was 94% busy.
It spent 58% of that in `tally.add`, and a quarter in stamping. Both wait for memory: a transaction's votes come up to 50 ms apart, so its ballot and its slot in the map have left the cache by then.

| Change | Commits a second, in thousands | Stamp p99, s | The tally alone, ns a commit |
|---|---|---|---|
| None | 460, 502; later 417, 462, 496 | 2.5 to 5.0 | 1,075, 1,272, 1,347 |
| `GOGC=400` | 478 | 3.1 | |
| Votes as packed words, and not as messages | 502, 492 | 2.4, 2.7 | |
| Both | 511 | 2.3 | |
| A table that fetches all of a message's ballots at once | | | 522, 762, 832 |
| Packed words, that table, and answers allocated at their size | **607, 598, 558** | 0.38, 0.51, 1.25 | 434, 743, 822 |

The last column is `BenchmarkTally`, on a crowded machine, with the three builds in turn. The last row's runs alternated with the first row's later three.

**We chose** the last row. Packed words save about half a core, and the table gives the rate. A Go map cannot be asked to fetch a slot ahead of its use, so `ballots.go` is a small hash table of our own. Sizing the answers gains little.

**What is left.** The oracle now nearly carries 625,000, with no margin. That is over twice Harborline's 250,000. Stamping still takes a cache miss for each ballot.
We estimate a floor of about 200 ns a commit on one core. Beyond that, the tally could be split by name among several goroutines, since only the taking of timestamps needs one order. We have tried neither.

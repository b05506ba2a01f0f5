# Checking the promises on real processes

**The problem.** The worst bugs of other change feeds lost a change without any error, and went unseen for years.
A test that only waits for the feed to look right would miss them too. `rangefeed verify` records everything that
every client sent and got back under faults, and judges the record afterwards. [docs/guarantees.md](../docs/guarantees.md)
says what it does; this entry says why, and what it found.

## Choices

**Where the truth comes from.** Comparing capture nodes with each other, or the feed with the store, would pass a bug
that they share. So the checker builds the true history from the writers' records alone. Those two comparisons
remain, as further checks.

**Unknown outcomes.** A client that sends a commit and hears nothing does not know what happened. The options:

- Allow either fate and let the feed decide. That is all a checker can do with no more evidence, and it is the
  fallback. But a lost transaction whose keys were overwritten later then passes as aborted.
- Give each transaction a key of its own, and read it at the end. Then no transaction has one key, or only deletes.
- Ask the primary afterwards. This was chosen. The question only looks, so it clears no lock that the stores should
  clear themselves, and a named consumer keeps the commit record from being collected meanwhile.

**Partitions without root.** Firewall rules and network namespaces need privileges. A proxy before each node does not,
but it must know who dialled, and every node dials the same advertised address. The proxy asks the kernel for the
socket at the far end (`sock_diag`), and finds the node that has it open. The product needed no change. A cut link
holds bytes and even the close, since a reset would tell the nodes too much.

**Disks and clocks.** A full disk is `RLIMIT_FSIZE`, set from outside. A Go program reads the clock without libc, and
nothing unprivileged slows one process's disk simply, so those two go through `internal/faultseam`. It is the only
test hook in a node.

## A wrong guess: that faults were enough

The first version passed dozens of runs, which proved less than it seemed. Bugs were planted in the product
to find out, each with one 45-second run of every fault:

| Planted bug | First version | After the changes below |
|---|---|---|
| A catch-up is skipped if the range's last write is within 50 ms of its start | caught: `complete` | not run again |
| A range resolves to a lock's `min_commit_ts`, not one below | caught: `complete` | not run again |
| A resume point one below the horizon is served | caught: `refusal-never-gaps` | not run again |
| Leadership is never confirmed | **survived** | caught in 2 of 2 runs: `complete` |
| The oracle never confirms its epoch | **survived** | caught in 2 of 2: `timestamps-real-time` |
| Garbage is collected to one above the horizon | **survived** | caught in 1 of 2: `snapshots` |
| A read does not confirm leadership | not tried | caught in 2 of 2: `snapshot-isolation` |

The faults did depose leaders and oracles, but nobody was listening to the deposed. The clients failed over within
a fraction of a second, and capture follows the highest claim that it hears. So:

- A store cut off from its peers now mostly takes a capture node with it, which then never hears of the successor.
- Some clients stay with one leader or one control node. They ask anew every 300 ms, because a request sent
  *before* a pause may rightly get an old answer.
- Cuts meant to depose now outlast an election.
- Consumers resume at the horizon again two seconds after it rose, once the garbage is really gone.

## Runs

All on a shared 32-core machine, with a load average above 100 for most of the time, so at low rates and with
many accidental pauses. The system was still changing from one run to the next.

148 seeds of 30 to 120 seconds, with one to five faults at a time, one or three control nodes, three to seven
stores and up to three shards. Together: 4,529 faults (from 160 to 472 of each of the 16 kinds), 28,372 splits,
merges, moves and transfers answered with 200, 872 collections, 948,606 commits and 8,510 unknown outcomes.

Three runs failed:

| Seed | What | Whose fault |
|---|---|---|
| 46 | A range stayed short of a replica for good | The store: [a leader inherited its own removal](bugs/leader-inherited-its-own-removal.md), judging by the replicas' records on disk |
| 124 | A lone control node never started again after a full disk, and `verify` hung | Both: [a torn log record](bugs/torn-log-record-stopped-control-for-good.md) |
| 19 | A named consumer's snapshot began at the present, not at its hold | The checker. The horizon had been forced past the hold, and a fresh snapshot is the documented way back. The checker now allows exactly that case, and two new bad histories show that it allows no more |

Reading the code against the promises found one more, which no run had hit:
[a late commit's timestamp](bugs/late-commit-gave-a-secondary-another-timestamp.md).

A later run found [a store that hung on a failed log](bugs/store-hung-on-a-failed-log.md), which led to
[a search for other nodes that are half alive](stuck-nodes.md), and to the `stuck-disk` fault. Two runs of two minutes with it passed,
with the change that became `b01fcc3`: alone (seed 3001; 33 hangs and 25,845 commits), and three at a time with kills, pauses, one-way cuts and wiped disks
(seed 3002; 14 hangs and 9,011 commits).

One run of two minutes with the race detector in every node reported no race. Nor did three more of a minute with that binary (seeds 3011 to
3013: every fault, sharded capture, and stuck disks), nor the tests of the store, control, capture, the sinks and the client. Those runs had
8 cores of an overloaded machine, and made only 650 to 1,800 commits each. In the last, a reader of previous values took three minutes
to replay what it had missed.

Most of the store's bugs in [bugs/](bugs) were found by the simulation or by directed tests, and not here. These runs
use the real limits, so they seldom reach a path such as a snapshot for a follower that lags, and a minute of real
time holds few elections.

### Again, after the last fixes

The fault tests' own history was read first, for edits that had loosened them. These were put right:

- The exception made for seed 19 allowed too much: any starting point at all, even after a collection that was refused.
  The start must now be a fresh timestamp, and a 409 excuses nothing.
- Three cases had dropped out: a control node other than the oracle cut from its peers (now `cut-control`), the run on
  three stores with two capture nodes, and a leader's loss in each turn of a removal.
- Nothing checked under faults that a snapshot's rows come in key order, or that one cut short has skipped none.
  `snapshot_after` relies on both.

Then twelve new seeds, three at a time on 12 cores of a busy machine. Each was run once, and passed all 24 checks.
The first nine took three minutes each, at `ed39152`; the last three took 150 s, at `3acda56`, after one more fix to the store.

| Seed | Beside the defaults | Faults | Reshapings | Commits | Unknown outcomes |
|---|---|---|---|---|---|
| 2011 | | 78 | 677 | 23,832 | 241 |
| 2012 | `--captures 4 --shards 2 --rate 600` | 75 | 709 | 39,602 | 197 |
| 2013 | `--overlap 4 --stores 3` | 136 | 172 | 11,091 | 137 |
| 2014 | `--rate 2000` | 83 | 497 | 42,663 | 65 |
| 2015 | `--captures 6 --shards 3 --overlap 3` | 116 | 654 | 19,652 | 180 |
| 2016 | `--stores 4`; only kills, cut-off stores, and slow, wiped and old disks | 59 | 511 | 14,163 | 168 |
| 2017 | `--rate 1000 --overlap 1 --captures 4 --shards 2` | 38 | 900 | 55,993 | 208 |
| 2018 | `--controls 1 --stores 3 --captures 1` | 73 | 349 | 20,637 | 209 |
| 2019 | `--stores 7`; only cuts, pauses, slow links and wrong clocks | 80 | 582 | 25,376 | 223 |
| 2021 | | 66 | 519 | 17,743 | 195 |
| 2022 | `--captures 4 --shards 2 --rate 600` | 62 | 529 | 30,053 | 141 |
| 2023 | `--overlap 4` | 121 | 386 | 12,316 | 119 |

A higher `--rate` mostly buys aborts: at 2,000, two transactions in three ended so. No run committed more than about
310 a second, so these runs test contention and faults, and not throughput. The [bulk load](#under-heavy-load) came of that.

A second reader went over those corrections. The restored test of a removal, and the two new bad histories, fail when their fixes
are taken out. Nothing showed that a refused collection cannot excuse a high horizon, so that has a bad history now. And a new kind of
fault reshuffles the deck, so with `cut-control` the tests' fixed seeds drew other faults than before. The six runs that it
changed were repeated without it, at `fd0d4b3`, and passed.

The simulation commits one key at a time, so it never sends a primary and its secondaries together. A throwaway variant
that did, with keys that are only locked and with tiny limits on a commit's size, passed 20,000 seeds.

### The soak

`rangefeed verify --seed 1000 --soak --duration 30m` passed: 772 faults, 8,383 splits, merges, moves and transfers
answered with 200, 247 collections, 232,185 commits, 2,186 unknown outcomes, 6,456 feed connections and 7.0 million
changes received. A restart would hide a leak, so the first node of each role is never restarted. Their medians,
in the second quarter of the run and in the last:

| | Memory, MiB | Disk, MiB | Goroutines | File descriptors |
|---|---|---|---|---|
| control | 74, 78 | 139, 139 | 257, 248 | 61, 59 |
| store | 400, 378 | 142, 157 | 215, 237 | 51, 51 |
| capture (`--disk 128MiB`) | 376, 371 | 123, 124 | 167, 176 | 33, 34 |

"Level" means at most a quarter more, plus a fixed slack. That catches a steady leak of a size that matters within
half an hour, and not a slow one.

A second soak, at `1915379` after the speed work (`--seed 2974181963`), passed every check too: 315,170 commits, 2,933 unknown
outcomes and 9.4 million changes received. The first store went from 291 to 308 MiB, and the first capture node from 409 to 393.

Two more passed all 25 checks, at `75fa390` (`--seed 4001`, 333,709 commits) and at `3b946b3` (`--seed 4002`, 334,482). In the last, the first store went
from 253 to 301 MiB, and from 180 to 205 goroutines. That counts as level, but its goroutines rose by 22 to 30 in each soak for which we have them.
The likely cause is that a store keeps a sender for every peer that it has ever had, and a soak replaces dozens of disks. We have not confirmed or changed that.

## Under heavy load

`--bulk` adds transactions that seldom conflict, and records and checks each like any other. The choices:

- **The stock client, not the benchmark's.** The benchmark's is far cheaper. But it repeats a commit until it learns the outcome,
  and does not tell its start timestamps, which two checks need. The price: the clients, with the proxies, use about half of the CPU.
- **Uneven ranges, even keys.** Hot keys are what made `--rate` buy aborts. Here all keys are equally likely, and ranges differ in
  how many they hold.
- **A bound for each range.** With one for all, a range without a leader would collect every open transaction, and the healthy
  ones would idle just when they are interesting. The first bound, a second's worth, let the clients' own retries swamp a
  short machine: seed 3002 had 46,334 aborts to 116,864 commits. It is now 200 ms.

Going through the docs' promises once more added three checks, each shown to catch a bug planted for it in one short run:

| Promise | Planted bug | Caught by |
|---|---|---|
| No live transaction is aborted for the feed | Locks are rolled back at half of their time to live | `living-spared`, which is new |
| A live transaction does not stop the feed | A primary is never raised | `recovers`, and only by its new last step |
| An audit is refused only below the horizon | It is refused at the horizon too | `audits`, which had ignored refusals |

### On one machine

Twenty-two seeds, of a minute each but two, on 12 cores at the lowest priority of a 32-core machine whose load average was 35 to 125.
So the rates say what was checked, and not what the system can do. Each was run once, and passed all 25 checks. Four earlier seeds
passed while the load was being written. The longest run took 7.2 GB.

| Seed | Commit | Beside the defaults | Faults | Reshapings | Commits | Unknown outcomes |
|---|---|---|---|---|---|---|
| 3005 | `b99def7` | `--bulk 8000 --captures 4 --shards 2` | 24 | 84 | 72,496 | 24 |
| 3006 | `b99def7` | `--bulk 12000 --overlap 1` | 15 | 191 | 132,811 | 1,212 |
| 3007 | `b99def7` | `--bulk 6000 --overlap 4` | 44 | 49 | 51,341 | 321 |
| 3008 | `fb41efd` | `--bulk 8000`; only stuck and slow disks, kills and pauses | 20 | 119 | 148,508 | 37 |
| 3009 | `fb41efd` | `--bulk 8000 --stores 3` | 27 | 157 | 360,652 | 65 |
| 3010 | `fb41efd` | `--bulk 8000`; only cuts, pauses, slow links and wrong clocks | 19 | 187 | 252,019 | 42 |
| 3011 | `fb41efd` | `--bulk 8000`; only kills, and wiped, old, full and corrupt disks | 25 | 380 | 394,531 | 66 |
| 3012 | `8526093` | `--bulk 8000 --captures 4 --shards 2` | 33 | 238 | 255,429 | 57 |
| 3013 | `8526093` | `--bulk 10000 --overlap 1` | 13 | 253 | 346,966 | 32 |
| 3014 | `8526093` | `--bulk 6000 --overlap 4` | 46 | 85 | 122,219 | 33 |
| 3015 | `8526093` | `--duration 30s --bulk 10000 --captures 0` | 14 | 94 | 137,998 | 0 |
| 3016 | `8526093` | `--bulk 8000` | 23 | 124 | 186,190 | 26 |
| 3017 | `f5a6dad` | `--bulk 8000` | 24 | 179 | 233,975 | 36 |
| 3018 | `f5a6dad` | `--bulk 8000 --overlap 3`; only pauses, isolation, slow links and kills | 51 | 104 | 132,332 | 23 |
| 3019 | `f5a6dad` | `--bulk 8000 --stores 7` | 30 | 157 | 175,578 | 35 |
| 3020 | `f5a6dad` | `--bulk 8000`; only `kill-all`, and wiped, old and stuck disks | 13 | 332 | 298,036 | 56 |
| 3021 | `f5a6dad` | `--duration 3m --bulk 6000` | 63 | 824 | 769,530 | 506 |
| 3022 | `fc97d77` | `--bulk 8000` | 27 | 278 | 314,706 | 82 |
| 3023 | `fc97d77` | `--bulk 8000 --overlap 3`; only slow, stuck and old disks, slow links, pauses and wrong clocks | 31 | 398 | 440,798 | 90 |
| 3024 | `fc97d77` | `--bulk 8000 --stores 3` | 27 | 139 | 275,545 | 107 |
| 3025 | `fc97d77` | `--bulk 8000 --captures 4 --shards 2` | 29 | 137 | 146,935 | 29 |
| 3026 | `fc97d77` | `--bulk 8000 --overlap 3` | 33 | 63 | 71,677 | 772 |

The run in `make test-integration` offers 2,000 a second. It passed on two of those cores, but committed only 2,002 in its
40 seconds there: on a short machine it tests overload.

### On separate machines

Sixteen VMs in three racks: three control nodes with two cores each, nine stores with three, two capture nodes with four, and two
recorders with eight. Each recorder ran `verify record --bulk 5000 --rate 100 --duration 150s` on the same keys. In that time:

1. Power cuts that dropped unsynced writes: a store, a rack, and all fourteen nodes at once.
2. Four partitions of six seconds: a rack from all; a rack that is not heard; a rack that hears no other; and a rack's stores,
   with a capture node, from the other stores alone.
3. The racks' clocks were set three hours ahead, five behind and one ahead, and a recorder's two behind. They stayed so.
4. Power cuts of the other two racks in turn, and of all nodes again, with their disks capped at 400 operations a second.

A second run, after more changes to elections and pushing, had four VMs of eight cores. Three were racks, each with a control node
and two stores, and two of them with a capture node. One recorder ran `--bulk 8000 --collect --duration 100s`. Each rack lost power
once and all of them twice, with three partitions (two of them one-way) and the racks' clocks set as above. A third repeated the first.

| Commit | Commits | Each second | Reshapings | Unknown outcomes | Changes received | Verdict |
|---|---|---|---|---|---|---|
| `b99def7` | 1,289,750 | 8,600 | 1,735 | 438 | 38.2 million | All 25 checks passed |
| `09546ec` | 677,155 | 6,800 | 624 | 152 | 10.4 million | All 25 checks passed |
| `75fa390` | 1,315,242 | 8,800 | 1,581 | 404 | 37.2 million | All 25 checks passed |

No node ended by itself. The first run's two histories were 1.26 GB, gzipped, and `verify check` took 126 s on eight cores.

## The last check

The edits made to the fault tests since `bb2b6f2` had a second reader. One was looser without need, and [was undone](fuzzing.md#what-was-found). Two stay:

- An orphan may now be asked about once a fence, 55 times in its test and not 30, since [that is the new design](pushing.md#asking). Once a range would still fail.
- The simulation does not set a disk back while a peer's frames to it are stalled, just as it does not while a peer is cut off. That is
  more careful than it need be: with the exception taken out, 10,000 seeds of `75fa390` passed too.

Then thirty new seeds, each run once, on 16 cores at the lowest priority of a busy machine. Those with `--bulk` took 80 s each. The others took 150 s,
three at a time. Ranges were reshaped and garbage was collected in all. Each passed all 25 checks, with no outcome left unsettled.

| Seed | Commit | Beside the defaults | Faults | Reshapings | Commits | Unknown outcomes |
|---|---|---|---|---|---|---|
| 5001 | `75fa390` | | 66 | 571 | 19,328 | 219 |
| 5002 | `75fa390` | `--overlap 4` | 109 | 333 | 10,757 | 127 |
| 5003 | `75fa390` | `--captures 4 --shards 2` | 57 | 519 | 17,338 | 173 |
| 5004 | `75fa390` | `--stores 3` | 70 | 318 | 22,612 | 246 |
| 5005 | `75fa390` | only `stuck-disk`, `kill`, `pause`, `one-way` | 62 | 771 | 27,416 | 278 |
| 5006 | `75fa390` | `--controls 1 --stores 3 --captures 1` | 63 | 256 | 17,311 | 184 |
| 5007 | `75fa390` | `--overlap 3`; only `pause`, `slow-link`, `slow-disk`, `one-way` | 93 | 414 | 20,721 | 189 |
| 5008 | `75fa390` | `--overlap 3 --stores 4`; only `old-disk`, `rolling-restart`, `slow-disk`, `pause` | 90 | 835 | 26,403 | 287 |
| 5009 | `75fa390` | `--overlap 3 --stores 7`; only `partition`, `cut-from-peers`, `cut-oracle`, `one-way`, `clock-skew` | 90 | 333 | 14,943 | 120 |
| 5010 | `75fa390` | `--overlap 3`; only `clock-skew`, `pause`, `slow-link`, `rolling-restart` | 103 | 656 | 19,944 | 206 |
| 5011 | `75fa390` | `--overlap 4 --captures 6 --shards 3` | 118 | 371 | 13,528 | 139 |
| 5012 | `75fa390` | `--overlap 4 --stores 3` | 117 | 116 | 9,133 | 97 |
| 5013 | `75fa390` | `--bulk 12000` | 32 | 217 | 345,954 | 29 |
| 5014 | `75fa390` | `--bulk 12000 --overlap 3`; only `pause`, `slow-link`, `slow-disk`, `one-way`, `clock-skew` | 65 | 256 | 555,538 | 47 |
| 5015 | `75fa390` | `--bulk 12000`; only `rolling-restart`, `old-disk`, `clock-skew`, `pause` | 34 | 483 | 542,143 | 47 |
| 5016 | `75fa390` | `--bulk 10000 --captures 4 --shards 2` | 26 | 351 | 386,088 | 825 |
| 5017 | `75fa390` | `--bulk 12000 --stores 3` | 38 | 154 | 404,979 | 44 |
| 5018 | `75fa390` | `--bulk 10000 --overlap 4` | 76 | 182 | 292,059 | 36 |
| 5019 | `75fa390` | `--bulk 12000`; only `stuck-disk`, `slow-disk`, `kill` | 23 | 249 | 504,593 | 53 |
| 5020 | `75fa390` | `--bulk 16000 --overlap 1` | 17 | 440 | 644,448 | 28 |
| 5021 | `75fa390` | `--bulk 10000 --stores 7`; only `partition`, `cut-from-peers`, `cut-oracle`, `one-way`, `slow-link` | 30 | 154 | 441,551 | 52 |
| 5031 | `3b946b3` | | 69 | 767 | 24,061 | 252 |
| 5032 | `3b946b3` | `--overlap 4 --captures 4 --shards 2` | 107 | 329 | 12,599 | 138 |
| 5033 | `3b946b3` | `--overlap 3 --stores 4`; only `old-disk`, `wiped-disk`, `isolate`, `pause`, `rolling-restart` | 81 | 726 | 25,398 | 246 |
| 5034 | `3b946b3` | `--overlap 3`; only `pause`, `slow-link`, `slow-disk`, `one-way`, `cut-from-peers`, `clock-skew` | 106 | 552 | 18,929 | 191 |
| 5035 | `3b946b3` | `--stores 3`; only `stuck-disk`, `kill`, `pause`, `wiped-disk` | 44 | 246 | 22,370 | 274 |
| 5036 | `3b946b3` | `--overlap 3 --stores 7` | 99 | 582 | 19,210 | 195 |
| 5037 | `3b946b3` | `--bulk 12000` | 33 | 168 | 384,419 | 25 |
| 5038 | `3b946b3` | `--bulk 12000 --overlap 3`; only `pause`, `isolate`, `slow-link`, `old-disk`, `wiped-disk`, `rolling-restart` | 41 | 247 | 303,545 | 36 |
| 5039 | `3b946b3` | `--bulk 10000 --captures 4 --shards 2` | 32 | 188 | 194,265 | 26 |

Between those two commits, the simulation found [a range that stayed stuck](bugs/removal-took-a-split-with-it.md). None of the 21 runs before the fix
had hit it, nor had the run on VMs. A smaller one followed on `3b946b3`, and passed all 25 checks: 16 stores on their own VMs, and one recorder
for 75 s with `--bulk 3000`. It had power cuts of a store, of a rack and of every node within two seconds, partitions both ways and one way, and clocks three
hours ahead and five behind.

## After the new request path and Raft log

These runs were made by someone who wrote none of that code. Each seed was run once, and passed every check. They had 16 cores
at a low priority, on a machine whose load average was 80 to 220, so a high `--bulk` overloaded the clients as well as the stores.
Seeds 1,000,000 to 1,004,999 of the simulation passed at `7f0dd26`.

| Seed | Commit | Beside the defaults | Commits | Unknown outcomes |
|---|---|---|---|---|
| 6001 | `7f0dd26` |  | 12,657 | 83 |
| 6002 | `7f0dd26` | `--bulk 8000` | 166,597 | 22 |
| 6003 | `7f0dd26` | `--overlap 3 --faults kill-all,old-disk,wiped-disk,full-disk,stuck-disk,set-back,reshape,collect` | 12,937 | 79 |
| 6004 | `7f0dd26` | `--bulk 30000` | 61,019 | 5,079 |
| 6005 | `7f0dd26` | `--overlap 4 --stores 3` | 12,323 | 67 |
| 6006 | `7f0dd26` | `--bulk 10000 --faults kill-all,old-disk,wiped-disk,full-disk,stuck-disk,reshape,collect` | 56,779 | 1,914 |
| 6007 | `7f0dd26` | `--captures 4 --shards 2` | 15,339 | 80 |
| 6008 | `7f0dd26` | `--bulk 20000 --stores 3 --faults slow-disk,pause,kill,slow-link,reshape` | 55,894 | 4,112 |
| 6009 | `7f0dd26` | `--stores 4 --overlap 3 --faults kill,kill-all,old-disk,full-disk,slow-disk,reshape` | 9,117 | 50 |
| 6010 | `7f0dd26` | `--bulk 8000 --captures 4 --shards 2` | 64,667 | 1,846 |
| 6011 | `7f0dd26` | `--stores 7 --overlap 3` | 12,259 | 64 |
| 6012 | `bdd22f1` | `--bulk 30000 --stores 3 --overlap 3` | 13,278 | 7,034 |
| 6013 | `bdd22f1` | `--rate 2000` | 9,489 | 830 |
| 6014 | `bdd22f1` | `--bulk 12000 --overlap 3 --faults kill-all,kill,old-disk,wiped-disk,full-disk,stuck-disk,slow-disk,reshape,collect` | 91,332 | 558 |
| 6015 | `bdd22f1` | `--controls 1 --stores 3 --captures 1` | 13,721 | 85 |
| 6016 | `bdd22f1` | `--bulk 15000 --overlap 3 --faults partition,one-way,cut-from-peers,pause,clock-skew,reshape` | 180,556 | 21 |

**Power cuts** that dropped unsynced writes were made on four VMs of eight cores. Three were racks, each with a control node and two
stores, and two of them with a capture node. The fourth ran `verify record` for about two minutes.

| Commit | Load | Cuts of every node | Also | Commits | Unknown outcomes |
|---|---|---|---|---|---|
| `7f0dd26` | `--bulk 6000` | 5 | Two cuts of one rack | 706,673 | 212 |
| `7f0dd26` | `--bulk 12000 --collect` | 8 | Slow disks, a partition, a wrong clock, and restarts of only two racks | 972,903 | 127 |
| `bdd22f1` | `--bulk 20000` | 9 | Slow disks, and one rack off for 26 s | 852,494 | 1,927 |

All three passed `verify check`, and no node ended by itself. A further reader presented the last positions of its broken connections,
318 in all, to both capture nodes. None was refused as `history_diverged`. On those VMs any sync saves every new or renamed
file, so these runs cannot show a missing sync of a directory.

**Found: the loss of one rack can stop the feed.** In the third run, the checkpoint stood for as long as the one rack was off.
A move promotes the new replica before it removes the old one. If both are in one rack, that rack holds two of four voters meanwhile, and
without it the range has no quorum. With three racks, every move stays within a rack. On six stores in three racks, killing a rack amid
moves left a range without a leader in both of two tries, and amid a drain in one of three. `verify`'s checks pass because the rack comes back.

### Repeated at `ff39af8`

Another person who wrote none of the code repeated the check after the last fixes. Seeds 2,000,000 to 2,002,999 of the simulation passed, and so
did 300 of its restores. Each run below passed every check, with all of the hostile writers. The longest hold in any trial was 1.04 s.

| Seed | Where | Beside the defaults | Commits | Unknown outcomes |
|---|---|---|---|---|
| 7001 | A VM of eight cores | | 16,489 | 84 |
| 7002 | The same | `--bulk 8000` | 209,240 | 28 |
| 7003 | The same | `--overlap 3 --faults kill-all,old-disk,wiped-disk,full-disk,stuck-disk,slow-disk,corrupt-disk,set-back,reshape,collect` | 13,050 | 70 |
| 7004 | Eight cores of a busy machine | `--overlap 4 --stores 3` | 13,322 | 68 |
| 7005 | The same | `--captures 4 --shards 2` | 15,343 | 86 |
| 7006 | A VM of eight cores | `--bulk 6000 --overlap 3 --faults kill,kill-all,old-disk,wiped-disk,full-disk,stuck-disk,slow-disk,reshape,collect` | 53,476 | 474 |

A first try of all six ended without a verdict, because a node found its port in use. A local cluster takes its ports from 12000 to 32000, and
those VMs give ports from 16384 up to outgoing connections. On them, the second try ran in a network namespace with the usual range.
Seeds 6017 and 6018 had been begun at `bdd22f1`, and left no verdict either.

The power cuts were repeated on four VMs as above, with `--bulk 12000 --collect`: seven of every node, two of them with slow disks, and one of a rack.
`verify check` passed over 463,942 commits and 47 unknown outcomes. No node ended by itself, and none of 141 positions was refused as `history_diverged`.

**Found: large transactions overstep promise 12's time.** `verify`'s large transactions lock only a few megabytes, so we also ran `bench` with
eight of 20 MB, at `--rate 2000 --ranges 100` on six stores. The promise allows 3.6 s for those 160 MB. Every history was clean.

| Scenario | Where | Greatest checkpoint age | Elections | Committed, of eight |
|---|---|---|---|---|
| `large-split` | Three VMs as racks, and `bench` on a fourth | 4.4 s | 0 | 8 |
| `large-move` | The same | 6.8 s | 1 | 8 |
| `large-move` | The same, with `status` asked twice a second | 8.4 s | 24 | 8 |
| `large-split` | All on one VM of eight cores, which was too small | 6.2 s | 230 | 8 |
| `large-move` | The same | 1.4 s | 21 | 0 |

The age is the consumers', and the VMs' network is slower than a real one. But in the third run the capture nodes' own lag reached 4.6 and 6.9 s.
`status` blamed the imported range: on three stores in turn as the commits began, at times for want of a quorum, and then for catching up. No node had failed.
`large-dead` was not measured, since its one try met the same trouble with ports.

## Seen, and not a broken promise

A capture node with `--memory 64MiB --disk 8MiB`, fed values of up to 4 MiB, often took several seconds longer than
its roomier twin to catch up after a fault: up to 13 s against 0.5 s. Its feed was right throughout.

After snapshots began to keep their locks' values, seeds 8001 and 8002 passed every check, and so did 8003 and 8004 at `ef1e990`: 1.2 million commits in all, with
`--bulk 6000 --faults kill,wiped-disk,old-disk,reshape`. A snapshot that replaces a replica leaves the old locks counted for up to 2 s, which errs toward refusing.

## After joint consensus and the limit on locks

An independent check at `a10ee41` ran eight fresh seeds of `verify` (171,000 commits), three of them with racks lost amid moves and merges, and 3,000 fresh seeds of the simulation.
No answer was wrong, and the checkpoint went on within 1.6 s of each of seven lost racks. One seed broke promise 12's time: 96 MB of locks held the checkpoint
for 5.6 s where 3 are allowed, on a machine with two to seven times more work than cores. The promise's allowance is in seconds, and a starved store cannot keep it.

## The totals of the runs

The manual used to give these.

One run of `verify record`, of 150 s on 16 VMs with nine stores, passed every check over 1.32 million commits, or 8,800 a second, at `75fa390`.
It had power cuts that dropped unsynced writes (a store, each rack, and twice every node at once), partitions both ways and one way,
and clocks set three hours ahead and five behind. So did the same run at `b99def7`, and one of 677,155 commits on four VMs at `09546ec`, with such faults
and forced collections. An earlier one at `83d8acd`, of 76,378 commits on five machines, also had a
lossy link and a power cut of control alone. A shorter one on 16 stores passed at `3b946b3`. All of those are older code, and no run on separate machines has been repeated since.

[Thirty runs of older code](verify.md#the-last-check), at `75fa390` and `3b946b3`, passed every check over 5.3 million commits and 1,991 faults. Later code was [checked from outside](checking-the-promises.md).

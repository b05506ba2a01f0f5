# Checking every promise from outside

**The problem.** Many fixes landed at once, each judged by its author's tests. So somebody who wrote none of them listed the 89 things that the
documents and Harborline's brief promised beforehand, and held `a3507d1` to that list. A promise that was reworded since counts as it was.

**The method.** A harness that was written apart from the product ran every node as its own process, and recorded what clients sent and got back. It works out
what was committed from the writers' records, and compares every change, checkpoint, snapshot, audit and read with that. It is not part of the project.

| Runs | Commits | Faults | Changes read | Checkpoints | Audits |
|---|---|---|---|---|---|
| 50 scenarios on a quiet machine of 32 cores; the figures are of the 20 with a full record | 698,542 | 330 | 4,925,404 | 663,735 | 1,662 |
| Disks a moment old with the witness paused, damaged files, clocks that leap a month, and forged rollbacks | 20,778 | 14 | 184,428 | 27,787 | 188 |
| Mutual TLS, each client with the least role that would do. None of 4,399 forbidden calls was served | 46,695 | 54 | 472,970 | 77,658 | 327 |
| 24 stores in four racks, with kills, old and wiped disks, and lost racks | 42,665 | 46 | 430,079 | 52,616 | 303 |
| Every node's file system filled at once, three times | 8,613 | 3 | 35,939 | 4,105 | 0 |
| PostgreSQL and Parquet sinks, killed, frozen and edited while nodes and the database crashed | 22,882 | 134 | 219,369 | 54,423 | 263 |

The sinks' 111 closed periods and 1,648 bills and states all equalled the writers' record, and the 58 periods that were audited equalled the stores' audit.
All but the first row ran on a machine with two to eight times more work than cores. So did three runs of `verify` with full and stuck disks.

## Verdicts

**No record had a lost commit or a wrong answer.** Of the 50 scenarios 44 passed. The other six are overloads, and overloads failed before the fixes too.

| Verdict | Promises |
|---|---|
| **Broken in these runs** (3) | 10, the time in 12, and the return to calm after an overload. See below |
| **Not seen to break, but broken** in a case that a test marked as a known bug shows (11) | Resuming from any position (8); that an old disk undoes nothing, and that nothing confirmed is lost, where one old disk meets the loss of its witness (1 and 5 would then fall too); that an open feed ends at a restore; that a read sees every commit; times to live; that a writer tears only its own transaction; that a full store serves small writers; that a closed period's answers never change. Kafka's exactly-once and Flink's sums were not run, and had such tests then |
| **Given up on purpose** (1) | A control node no longer deletes the data that it has retired |
| **Held in these runs** (61) | 1 to 7, 9, 11 and 13. Right answers through every fault; dead clients' locks; split storms, though not at Harborline's size; stalled consumers. The feed's order, digests, audits, filters, snapshots, previous values, heartbeats, shards, caches and budgets. Named consumers and the horizon. TiKV's Go client, timestamps from the future and limits on size. The oracle, racks, repair, two lost disks, and full, stuck and slow nodes. Memory under unread replies. The Go and Python readers and the verbs. Sinks' restarts, takeovers, holds and edits, closed periods, Parquet and DuckDB. TLS, roles, prefixes, renewal and origins |
| **Held by the project's own tests alone** (11) | What a filtered feed waits for; control with most disks lost; starting in any order; admin calls; automatic splits and merges; limits on feeds; slow capture nodes; misfits; dead letters; exact decimals; a sink's memory and reports |
| **Not checked** (2) | OpenSearch, and what a monitor learns of hot keys |

Nor were TiKV's Java and Python clients run, or the web page, or S3. The 68 tests that aim at these promises and need no outside system all passed.

## What broke

With four stores on one core, and no fault but in the fourth row:

| Load | Oldest checkpoint | Allowed | Half of the capacity, 30 s later |
|---|---|---|---|
| Three times the capacity | 2.5 s | 2 s | Carried |
| The same from TiKV's Go client | 5.2 s | 2 s | Carried |
| The same, with retries and deadlines | 3.1 s | 2 s | **Almost nothing commits** |
| The same, with the oracle paused now and then | 4.7 s | 4 s | **Nothing commits** |
| Eight times what one range takes, with up to 120,000 transactions open | 3.1 s | 2 s | **Almost nothing commits** |

The last shows that an overload can outlast its cause without TiKV's client. That had not been seen before. `3b47792` did the same on the crowded machine, but on a quiet one it always recovered.
The cause was [a smaller window for the stores' calls](bugs/clients-took-gigabytes-past-the-door.md), which has been undone.
And 100 MB of locks held the checkpoint for 7.9 s, where 3 are allowed, on two cores shared with six busy loops. In that run a bystander's lock seems to have taken the last of the store's room, and one large prewrite was told to begin again. `fdf6d47` has since left room for that.

Two of the three runs of `verify` failed on starved cores, with no wrong answer. With 24 stores on four of them (seed 361836736), control kept losing its quorum for 100 s before any fault, which breaks 10; on ten cores that seed passed.
With five stores on three (seed 648430942), the checkpoint was held for 8 s, the largest transactions outlived the retention, and calm did not return in a minute.
Run side by side on starved cores, `3b47792` failed both too. But only `a3507d1` could not get the largest transactions their locks within the retention, in two runs of two, and that may be a cost of the fixes.

It was not. On two starved cores both versions took about 5 s to lock 100 MB (4.7 and 5.2 s before, 4.9 and 5.0 after). Beside `verify`'s own clients that takes over 15 s, which is its retention, and both refuse a prewrite
from below the horizon. `verify` now holds history meanwhile. Its [proxies share the clients' process](bugs/verifys-own-writer-cut-the-nodes-off.md), which is one way in which a starved run costs control its quorum.
That it was so for seed 361836736 is not proved: on three cores, with no faults but reshaping, that seed now passed, and the oracle never changed.

## Where the check was wrong

- Under TLS it first gave attacker and victim one certificate on one host. That is [one writer](../docs/guarantees.md#who-may-end-a-lock), so the attacker tore commits and used up the victim's reserve. With a certificate of its own it could do neither.
- It called one recovery from full disks failed because the lag, once under a second, was 1.06 s when it looked again. The run in the table waits for the same condition, and looks once.
- It wanted exit code 1 from a sink that got SIGTERM just after its start. That one had printed nothing yet and died of the signal, which is no success either.

The runs with old and damaged disks and with sinks were repeated at `8973f79`, with new seeds, and passed with 24,186 more commits. Nothing else here covers a later commit.

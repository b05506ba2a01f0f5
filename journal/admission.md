# Admission: what runs in a turn, and what an overloaded store refuses

What it says about refusing is history: [the oracle now decides that](shedding.md).

**Problem.** A turn's work had no bound, and the only brake against overload was in our load generator. Without that, twice the peak rate took commits to 700 a second, with thousands of
elections and a checkpoint that never moved again.

Figures are single runs on 32 cores, shared by nine stores and the generators, with windows of 10 to 20 s. The machine's host was noisy: the same build gave between 36% and 73% of
the peak. The peak is taken to be 35,000 commits a second. These runs show a direction, and no more.

## A turn

All requests go through one queue, by class, against a budget of estimated work. A request that has to wait does so for one thing, and comes back through the queue. New transactions also wait while 384
entries are in flight, which keeps a round of Raft short whichever replica is the bottleneck. That replaces the intake's two weights and its slow mode, and the separate queue for bulk writes.

Some work is still linear and cannot be divided: a split or merge touches each lock that moves, and a scan each lock that it passes. The limit on a store's locks bounds both.

## What to refuse

A transaction locks keys on several stores at once. One that is let in here and refused there is pure cost, and its locks are in the way for up to their time to live.

| Design | At twice the peak: share of it committed; lag p99 | What went wrong |
|---|---|---|
| 1. Serve in order of a hash of `start_ts`, and give `ServerIsBusy` to what has waited 500 ms (`a29eced`) | 18%; 1,394 ms | In each lull a store let in every rank. Tens of thousands of half-locked transactions took the loops' time in pushes |
| 2. An explicit cutoff that stores share on their frames, cut back sharply and raised slowly | 33 to 43%; 490 to 690 ms | Any stall on any two stores cut it for all. And retries were let in when it rose: clients back off for each request by itself, so a transaction's prewrites came seconds apart |
| 3. Tell every refused prewrite to begin again (`5198406`; measured with an earlier controller) | 21 to 38%; 350 to 460 ms | Each new start drew a new rank. The refused came back in waves, and the cutoff swung with them |
| 4. **A cutoff under a PI controller, and two kinds of refusal** | 36 to 73%; 380 to 660 ms | Chosen. See below |

In the fourth, a prewrite just beyond the cutoff is told at once to begin again, since another store may have let it in. One far beyond gets `ServerIsBusy`, late, and without reaching the loop. Its retries keep their rank and so cost little.
A store remembers its past cutoffs, and never lets such a retry lock anything: once there is room, it tells it to begin again.

**Wrong guesses.** That ranking alike would be enough for stores to refuse alike. That a refusal could be held for 4 s: our clients time out first, and then roll back locks that they never had. That cleaning up dead
locks could wait behind new work: they are what the new work was conflicting with.

## What still falls short

The goal is 80% of the peak, a lag of 250 ms, and calm within 2 s.

- **The refused take the stores' cores.** Each is sent about seven times in its ten seconds. Commits fall from 25,000 a second to 15,000 as refusals rise from 130,000 to 330,000, while the generators take eight or nine cores
  and saturate. We have not run it with the generators on other machines, which would tell their share from ours.
- **One saturated client keeps the overload going.** The reference load comes from a single generator. Once retries saturate it, it sends its commits late, its locks live long, more of its transactions conflict, and it stays
  saturated. In those runs the cluster had not returned to calm after 15 s. With the same load from four (`--generators 4`) it did, after 1 and 5 s. A store should be able to end this, and does not.
- **Four do too, at full length.** We took those short runs to mean that the fault was the one generator's. But [after 60 s of overload](past-runs.md#awkward-writers) calm took 6 and 10 s, and after
  three times the peak, a wiped store or a flood of old transactions it did not return. The ten minutes of `locks` fell into the same state and stayed there. This is the next thing to fix.

## Large transactions

Eight of 20 MB at once, beside the reference load:

| | Greatest checkpoint age | Other writers' commit p99 |
|---|---|---|
| Values read back from the engine at the commit | 4.1 to 7.7 s | seconds, and an overload |
| Values kept in memory, up to 640 MiB | 4.8 s | 25 times |
| … each range saved by itself, and [the Raft log outside Pebble](raft-log.md) | 1.3 s | 7.6 times |
| … and an import's prewrites yielding to other writers | 1.1 and 1.4 s | 9.9 and 7.9 times |

The goal for other writers is twice. It is the commits that cost them: the loop is half busy with the reference load, and ending 50,000 locks a second takes the other half. Slowing that would hold the
checkpoint instead. It needs a cheaper lock, or ending locks beside the loop.

### When the range moves

A move made elections and an overload, though a split did not. A replica that came by snapshot left its locks' values in the engine, and so took the slow first row of that table.
A snapshot now keeps them in memory, up to half of the room that the store has left, which it reserves: the first version did not, and a review showed eight snapshots keeping four times the limit. In alternating runs of `large-move`:

| | Elections | Greatest checkpoint age, s | Other writers' p99 in their worst second, s | Calm afterwards |
|---|---|---|---|---|
| Values left in the engine | 23, 26, 32 | 1.6, 4.4, 4.5 | 5.4, 5.4, 9.9 | In none |
| Values kept | 0, 0, 0 | 3.9, 3.3, 3.4 | 9.9, 0.4, 3.0 | In the last two |
| Values left in the engine, again | 0, 0, 57 | 0.9, 6.9, 4.1 | 10.0, 10.5, 5.5 | In none, and in the first only five of eight committed |
| Values kept, in reserved room | 0, 0, 0 | 3.7, 4.0, 4.4 | 0.9, 5.0, 9.6 | In none |

So it ends the elections, and little else: the age is still three or four times that without a move, other writers still suffer, and we have not found why. A restart still leaves the values in the engine, and so do 600 MB of them, which caused 769 elections.

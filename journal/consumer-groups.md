# Consumer groups

## The problem

Two workers under one name each got every change. To share a feed, an application needed Kafka, or 40 lines of leases in PostgreSQL with 16 names to look after.

## The design

A group is a consumer's hold with 64 slots, in the same record. So its checkpoint, its history, its deletion, its certificate's limits and its passage to a standby are those of any name.
A worker has one call, which it makes four times a second and may repeat at will. Control answers with the worker's slots and epoch, and with whether it should yield.
The rules are one pure function, `horizon.Report`.

| Choice | The other way | Why |
|---|---|---|
| Workers report, and any control node answers | The capture node holds the membership for as long as the stream is open | A paused process keeps its stream open. So workers must speak anyway, and then the stream adds nothing |
| One epoch for each assignment | One for each slot | A worker's feed begins again whenever its slots change, and may repeat what it has not acknowledged. With a new epoch for all its slots, no key ever goes back within an epoch. It is also simpler to store |
| An epoch is a timestamp | A counter | A counter would begin again when the group is deleted or restored, and a destination would then refuse the new workers for good |
| A slot moves only when its owner yields, leaves or is dropped | Control assigns, and workers find out | There is then no moment with two owners to reason about, and no barrier at which all workers stop |
| One feed for each worker, filtered just before the socket | A feed for each slot; or slots as a kind of partition in the cursor, the stores and the histories | 64 feeds are 64 threads in Python. The late filter works unchanged with shards, snapshots, previous values and histories. Its price is below |

## The model

`groups_model_test.go` runs the real `Report` against modelled workers, for 300 seeds of a minute of faults. Reports and answers are lost, repeated and up to 6 s late. Workers join, leave, die and pause.
Control goes away, and its clock leaps. It requires no gap, no second owner, a checkpoint that has passed no slot, and even shares in the end.
Twelve planted bugs, one for each rule of the workers and of control, are each caught within two seeds.

It found two bugs in our own first version, before any client existed:

1. **A leap of the clock counted as up to a second of silence,** and the margin between a lease and a drop allowed for one such leap. Seed 53 had a second owner. A long silence of the whole group now counts as 250 ms.
2. **An answer to a repeated report renewed the lease, but did not count as a sign of life.** We had made such reports free of any effect, for safety. A worker whose first answer was lost
   then got its slots and a fresh lease just before it was dropped. Seed 91 showed that.

We did not go back to see whether the second bug alone explains seed 53.

We found one more by reading. A group at its limit of workers refused the next for good, so a restart of 50 workers at once would have killed 20 of the new ones. Such a worker now waits.

## What it costs, and what is left

- **Capture goes through all of a group's changes for each worker.** From memory that is one hash of each key. With a prefix it is also a copy and a digest, and in a backlog a read of the whole log.
  The stores likewise read a snapshot's rows once for each worker. The cure is to give the router and the index a set of slots, which needs histories that can name one.
- The lease rests on clocks that run at about the same rate. The epoch does not, and it is the only protection for a change that a paused worker has in hand.
- Each worker causes up to two writes a second of control's record of holds. Writes that wait together share one.
- A first report names the count of deletions, as acknowledgements do. Without that, a late one made a deleted group again, and its next workers got no snapshot.
- A plain acknowledgement of a group's name is refused. It used to move all slots, so a worker that kept the call from a plain reader made the others skip changes.

## What was measured

This is one run of `BenchmarkAGroupGrowsAndLosesAWorker` in `internal/lab/fanout`, with Go workers on a busy machine, and an offer of 5,000 commits a second.
While the group went from 1 to 16 workers, the oldest change that any was given was 0.25 s old. After a worker died it was 4.4 s old. Capture took 0.5 cores for one worker, and 1.0 for sixteen.

# A beat above its batch

## The problem

Among 400 stores the oracle stamps a batch every 25 ms, and a beat comes every 50. A beat also forces a batch, since a store with votes under way cannot use the beat until its session says that no lower stamp will follow.
The beat's timestamp was taken first. So half of all commits were stamped just above one beat, and waited 50 ms for the next, and the other half waited 25. That is the worst phase there is.

## What was chosen

The oracle still takes a confirmed timestamp for the beat. It then lets the sequencer stamp what is ready, and gives out the fence above those stamps as the beat. The two waits become 0 and 25 ms.

That fence is safe for the reason that a small cluster's own fences are: it is above every stamp so far, and below all timestamps still to come, of any epoch. It is also fresher than the one that was confirmed.
A sequencer that takes over 20 ms is not waited for, and the beat goes out as it was taken. Clusters of up to 32 stores fence their own batches, and are not affected.

## What it gave

This is [the shape of 400 stores](the-plain-commit-call.md#what-it-gave) on 32 cores, with the log of decisions off. The runs were in different sandboxes, and the builds differ by other changes of the same hour too. Times are medians in ms.

| | Before, two runs | After, three runs |
|---|---|---|
| From send to checkpoint | 91, 91 | 80, 80, 81 |
| A commit | 60, 59 | 55, 56, 57 |
| Its lag | 30, 30 | 25, 25, 24 |
| … at p99 | 65, 63 | 80, 41, 42 |
| The stores' µs for a commit | 648, 630 | 583, 602, 619 |
| Capture's | 31, 30 | 32, 34, 34 |

**We had expected 25 ms, and got 11.** The checkpoint cannot pass a stamp before every store has replicated the commits below it. That round used to overlap the wait for the beat. The aim of 65 ms is not met.

## Not chosen

- **A fence with every batch.** An earlier trial took the median lag from 24 to 11 ms with it. But it doubles the probes, and every store's messages to every capture node, on machines where packets are the limit.
- **Shorter gaps for votes and stamps.** They would take about 18 ms off a commit, and multiply the oracle's messages. [A starved oracle](collapses.md) is what collapsed 400 stores.
- **Timing each store's votes to arrive just before a batch.** It could save 5 ms. All stores would then write at once, and one that was a little late would lose 25.

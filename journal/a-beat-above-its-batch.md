# A beat above its batch

## The problem

Among 400 stores the oracle stamps a batch every 25 ms, and a beat comes every 50. A beat also forces a batch, since a store with votes under way cannot use the beat until its session says that no lower stamp will follow.
The beat's timestamp was taken first. So half of all commits were stamped just above one beat, and waited 50 ms for the next, and the other half waited 25. That is the worst phase there is.

## What was chosen

The oracle still takes a confirmed timestamp for the beat. It then lets the sequencer stamp what is ready, and gives out the fence above those stamps as the beat. The two waits become 0 and 25 ms.

That fence is safe for the reason that a small cluster's own fences are: it is above every stamp so far, and below all timestamps still to come, of any epoch. It is also fresher than the one that was confirmed.
A sequencer that takes over 20 ms is not waited for, and the beat goes out as it was taken. Clusters of up to 32 stores fence their own batches, and are not affected.

## Not chosen

- **A fence with every batch.** An earlier trial took the median lag from 24 to 11 ms with it. But it doubles the probes, and every store's messages to every capture node, on machines where packets are the limit.
- **Shorter gaps for votes and stamps.** They would take about 18 ms off a commit, and multiply the oracle's messages. [A starved oracle](collapses.md) is what collapsed 400 stores.
- **Timing each store's votes to arrive just before a batch.** It could save 5 ms. All stores would then write at once, and one that was a little late would lose 25.

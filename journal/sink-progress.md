# Where a sink keeps its place, and who may write

## The problem

A sink can die at any instruction, or be paused for an hour and wake beside its successor. The destination must
still end up equal to the store. TiCDC lost data this way when an isolated writer's late write overwrote its
successor's, and CockroachDB when file names came from a frontier that fell back on restart.

## What we chose

The progress is in the destination and commits with the data. A sink has one way to recover from anything:
reconnect, read the progress, resume. A lost answer to a commit then needs no code of its own. The four
destinations differ only in what makes a commit atomic and conditional, so they share one loop.

Commits happen only at checkpoints. In commit order we could cut between any two transactions, but the client
checks digests at checkpoints, and we did not want to store what had not been checked. Period and hour
boundaries need no cut: each change is counted under the period of its own timestamp.

## Three things that the first design on paper got wrong

**Reconnecting must not be taking over.** If every connection claims the destination, a stale copy that wakes to
a broken connection fences its successor, which does the same in turn. So a copy claims once, with a random
token in the progress, and after that only checks. Kafka makes this awkward, because asking for the
transactional id *is* the takeover. There the sink reads the progress first, uncommitted, since its own open
transaction could hide the successor's claim. Kafka's "fenced" error is not treated as final either: a
transaction that merely timed out gets the same one.

**Fencing is not enough to make progress in PostgreSQL.** A copy paused inside a transaction cannot commit, but
it holds row locks. The successor finds its session through an advisory lock, and ends it.

**External versions do not protect deletes in OpenSearch.** It forgets a deleted document's version after
`gc_deletes`. We considered raising that setting, but the versions are held in memory, and no value is longer
than every pause. The sink writes tombstone documents instead, behind a filtered alias. The cost is that they
pile up. `TestOpenSearch/ReplayDoesNotReviveADocument...` shows both sides on a real node: a real delete is
undone by a late write, and the tombstone is not.

## Smaller choices

- Kafka's progress is a topic for each sink partition. In one shared topic, a paused sink's open transaction
  would block every other sink's start. Offsets' metadata was the other candidate, but expires and is too small for a key.
- PostgreSQL decides what it refuses. We bisect a failed chunk under a savepoint rather than validate in Go,
  which would miss `\u0000` in jsonb, the index's size limit and the user's own constraints.
- Closing a period has a consumer of its own. Holding the sink's acknowledgement back to the start of the period
  would have shown a healthy sink as up to an hour behind.
- No reload in place after "too old". A snapshot does not list deletes, so it would leave ghosts in a table.

## Can the tests fail?

The contract passed on its first run, which proves little. So we broke the sinks on purpose, and each break was caught:

| Break | Caught by |
|---|---|
| Forget how far the snapshot had come | `TestContract/parquet/KilledAtAnyPoint`: a row twice |
| Rename a manifest into place, rather than link it | `TestContract/parquet/PausedWhileASecondCopyTakesOver` |
| No external versions | `TestDestination/opensearch/LateWrite...`: a document moved back |
| A new transactional id for each copy | `TestDestination/kafka/LateWrite...`: the stale copy committed |

One was not: committing inside a transaction got past `KilledInAHugeTransaction`, whose three random kills all
missed. That case now also kills the sink after lives that grow longer until the transaction is in.

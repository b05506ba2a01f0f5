# The parts of a sink's core

**The problem.** `sink.runner` had 41 fields and 83 methods in eleven files. Any method could touch any field, so nobody could tell what
a change affected, or which fields belonged to one connection. A destination had ten optional interfaces to learn, six of them with one implementer,
and `Progress` held PostgreSQL's marks.

**What we chose.** The runner keeps the order of a connection, in 14 methods. Each part owns its state, and points only at parts before it.

| Part | Methods | Decides |
|---|---|---|
| `job`, `source` | 14, 10 | Nothing: the fixed configuration, and stateless questions to the cluster |
| `ownership` | 8 | Which instance may write, and where the cluster's holds are |
| `lossGuard` | 6 | Whether a log has lost commits |
| `loads` | 5 | Which snapshots and backfills the tables file needs |
| `partitions` | 17 | Whether all partitions have one destination, history and file |
| `discards`, `deadLetters` | 11, 14 | What becomes of a refused change |
| `earlyGuard` | 6 | Whether the cluster still has what lies above the checkpoint |

Several steps must commit in their middle, and a commit asks most parts for something. Such a step is given the commit as an argument
for that call, so no part stores a way back.

**Options that we did not take.** None was built or measured.

- *Three parts only,* for ownership, loads and dead letters. The checks between partitions would have made ownership half of the old runner.
- *A package for each part.* All parts use `Progress` and `Writer`, and `Session` reaches into several, so it needs one more package for the types, and
  exports some forty helpers. The compiler would then enforce what is now a rule in a comment.
- *Fold every optional interface.* `Place` and `CheckSiblings` joined `Writer`, since forgetting either is a silent bug. Three others merged into the interface of the same
  kind of destination. `Follower`, `Backfiller`, `EarlyWriter`, `Appender` and `Ledger` are left, and the core behaves differently for each.

`Progress.Private` is raw JSON that belongs to the destination. It keeps the stored name `marks`, because PostgreSQL's functions read it there.

**What failed.** When the marks became opaque, PostgreSQL's writer stopped loading them. Unit tests and `TestDestination` passed, and only
the tests of restored tables caught it. Run those for any change to the marks.

# New fields were used before their cluster version

**Found** by reading the changes to the protocol since `d2c6d7c4`. That release keeps or ignores what it does not know, and no run showed any harm.

**Cause.** Nothing checked the rule that a new format waits for its cluster version.

**Fix.** What nodes send or store in normal running now waits for version 3: the hint of an append, the need of a snapshot, unwieldy ranges, control's record of receipts,
the count in a store's file `cluster`, the marks of a witnessed set-back, the start of a sink's load, and the files `last-store` and `SURVIVED-`.
`protocol_test.go` compares the protocol with that of version 2, and fails for an addition that has no row there.

**What does not wait.** Its table `early` lists the records of events that cannot be made known later, such as a recovery, a restore, a move or an unfinished snapshot.
A cluster that has lost ranges cannot be finalized first, and without its record it would answer wrongly even after it was. We prefer a field that an earlier release ignores.

**Cost.** Until the upgrade is finalized, `recover control` asks for `--files-checked`, a full follower cannot have a range split, and data is kept for longer after a loss.
Control also forgets the stores' receipts when it restarts, as `d2c6d7c4` does.

**Tests.** `TestEachAdditionToTheProtocolSaysWhetherItWaitsForItsClusterVersion`. The checks of version 3 and their tests [went with version 2](../one-rolling-upgrade.md).

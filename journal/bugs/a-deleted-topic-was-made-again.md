# A deleted topic was made again, and the sink went on

The sink created whatever topic was missing and resumed from its checkpoint, so readers took the later changes for the whole table.
New topics also had the broker's week of retention, which removed the snapshot in the same way.

Looking for a missing topic is not enough, since a reader that asks for one may create it. The progress now records each topic's id, which is
checked at every start and commit. With `--resend` the table counts as new, and gets a first snapshot. Tables' topics are created without a limit on retention.

Test: `TestKafkaKeepsItsSnapshotAndRefusesATopicThatHasVanished`.

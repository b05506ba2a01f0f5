# Flink kept a deleted invoice

A value was too large for its topic, and so was its delete, which carries it as `before`. Both were set aside. A second delete settled the letter with a tombstone alone,
which Flink ignores, and the guide's job gave 5,100 for 100 with no letter outstanding.

A delete is no longer refused. If it is too large, its `before` has only the key, as in a replay.

The cost is that a reader of such a delete does not learn the previous value from it.

Test: `TestFlinkForgetsAnInvoiceThatWasDeletedTwice`, in a real Flink.

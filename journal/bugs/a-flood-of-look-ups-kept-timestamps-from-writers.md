# A flood of look-ups kept timestamps from other writers

A review of the journal found that control [had no defence against look-ups](../sequenced-at-size.md#look-ups-overwhelmed-control). We ran `internal/lab/surge -attack lookups -conns 300 -size 50`, with three control nodes on one core.
The checkpoint stayed within 1.1 s, so [the earlier fix](a-flood-of-lookups-stopped-the-oracle.md) held, and we could not repeat a wait of 4 s that had been seen on crowded cores. But an honest writer committed 10 of its 500 transactions a second.

| Work that had no bound | The bound |
|---|---|
| Each request for timestamps waited for a whole turn of 2 KiB of every flooding connection, which came to over a second | A read of a call or two has a line of its own. The same writer then committed 470 a second |
| A look-up of a range that no store has reported looked again every 5 ms. That is so after a restart, just when the stores' reports must get through | The pause grows with the number that wait. All together look about 3,200 times a second, and each once more at its end |
| Nodes take no turns, and a fault sends every store to control for thousands of keys | Their look-ups have half of the cores. Beyond 1,024 they are refused, and the store asks again |

The last two come from reading, and from the run on 400 stores, which we could not repeat.

We rejected fair queueing by bytes. Floods that begin together have their turns together, so a small caller would still wait for all of them now and then.
To let only open streams pass would not help Python and Java, which ask for each timestamp in a new call.
A client whose own connection carries the flood still waits behind it.

The tests are `TestALoneCallDoesNotWaitForTheTurnsOfAFlood`, `TestLookUpsThatWaitForARangeCostLittleHoweverManyTheyAre` and `TestTheLookUpsOfNodesLeaveCoresAndMemoryForOtherCalls`.

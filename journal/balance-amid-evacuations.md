# Balance amid evacuations

## The problem

The first run on 400 stores in which saturated stores were evacuated had 20,454 hand-overs in 35 s, and 28,350 placement tasks on top. Before, it had been 2,104 and 388.
Waits for a new leader were 57% of the checkpoint's waits.

We first suspected [the moves for load](load-moves-replicas.md), but that binary did not have them. The tasks were the balance of leaders by count:

- It aims for a margin of 4%. An evacuation gives each of 16 peers 6% more leaders, so every one of them sheds, and then their peers do.
- It refills a store as soon as that has recovered. Of the 384 verdicts in that run, 303 were on stores that were found slow more than once.

## Options

`TestBalanceDoesNotChaseStoresThatKeepTurningSlow` has 96 stores and 10,000 ranges for 15 minutes. A fifth of the stores turn saturated about every two minutes. These rows are with the first, larger budget for evacuations.

| | Leaders evacuated | Moved for balance | In all | Most on one store (mean 104) |
|---|---|---|---|---|
| Before | 11,131 | 19,103 | 30,234 | 157 |
| A margin of 25% for a minute after any evacuation | 12,601 | 12,642 | 25,243 | 157 |
| **That, and a store that relapses waits 1, 2 or 4 minutes to be refilled** | 6,796 | 4,074 | 10,870 | 164 |

The wait helps twice: what is not given back need not be evacuated again. Its cost is that the sound stores lead more meanwhile.

It was first for every kind of slowness. A test in which all stores are slow in turn then had no balance at all, so it is now only for saturation, which is a property of the machine and so comes back.
This has been run only against the planner's model. How much saturated stores are evacuated in the first place was [cut at the same time](saturated-stores.md).

# A horizon for each span

## The problem

One stopped consumer of a small prefix kept every key's versions, for up to 72 hours. With `--gc-ttl 3s` and a stopped reader of `rate/`, the stores still had all 100,000 versions under `load/` after 45 s.
At Harborline that would be about 100 TB. The same check now finds them below the horizon, with a stopped reader and with a stopped sink.

## Two ways round

**Keep the horizon low, and publish a higher one for the keys that nobody holds.** Every read of history must then check the second horizon too. A check that is forgotten gives an answer with changes missing.

**Raise the horizon, and publish the spans that are spared below it.** A check that is forgotten then only refuses. This is the one that was built.

## The design

`horizons.Map` gives each key a timestamp. Control's rule is the old one, for each key by itself: the new horizon is the higher of the old, and of the least of the retention, the resolved timestamp and that key's holds.

No key's horizon ever falls. So a node merges any two maps by taking the higher value for each key, and needs no version number and no order of notices. The same merge serves a snapshot, and `recover control`, which merges the stores' records.

The map is encoded as the highest horizon, in the old field, and a list of steps for the keys below it. While stopped consumers stay stopped that list does not change, so a stream of notices carries it once.

## Who uses which horizon

The word is in over 130 files. Each use is of one of these kinds.

| Use | Horizon | With the wrong one |
|---|---|---|
| Transactions, locks, ids, TiKV's safe point, the importer's doubts, capture's log, the check that control was set back | The highest of any key | |
| A feed, a snapshot, an audit or a lookup of previous values. Placing a hold | The highest of its own keys | Changes are missing in silence |
| A sweep of a range | The lowest of the range's keys | A consumer loses its history |
| Whether a hold has been left behind, and so may lapse early | The lowest of its keys | A sink that is refused for one new table loses the others' history |
| Forgetting losses, timelines and leaps. `gc` without force. `status`'s `horizon` | The lowest of any key | A consumer passes a declared loss without being told |

`status` keeps the lowest under the old name. Programs compare it with a consumer's checkpoint to raise an alarm, and the highest would raise that for every spared consumer.

## Traps

- **A range's log carries a horizon.** A leader puts its horizon into an entry that bars an old transaction, and followers take it as their own. The entry does not say which keys are spared. So a store has two: `Horizon` for transactions, which entries raise, and `History`, which only notices and snapshots raise. Collection and reads of history use only the second.
  It is written to the store's record at version 3 too, whenever the two differ. A store could otherwise get such an entry just before it heard of version 4, restart, and take it for a horizon of all keys.
- **A sink reads other keys at different times.** The load of one table is a feed of that table alone, so it may add to a hold's keys but never be the first to name them. Keys are never taken away, since a sink may be started with a wrong tables file and then with the right one.
- **A sink acknowledges under names that it never reads with,** such as that of its periods. Those copy the keys of its own name. They may trail it by more than the retention, and a new partition acknowledges before any feed has named its keys. So a sink's acknowledgement is refused only if none of its keys has history there.
- **A standby holds for its parent's consumers,** and a demotion is refused if it lacks some consumer's history. Both checks compared the parent's one horizon with the hold, and would have passed over every spared consumer. They now use each consumer's keys.
- **After a promotion that may have lost commits,** an inherited hold is put just below the horizon, so that its consumer must bring its own position. That must be the lowest horizon of its keys. Held keys can be more than the feed's, and the feed would otherwise be served.

## What it costs

- A sink that is further behind than `--gc-ttl` cannot be given a new table, whose history is gone. It is refused before anything is stored, and told to catch up with its earlier file. Loading the table as of a later time would remove that limit, and has not been built.
- A consumer's hold no longer keeps other keys readable at its checkpoint, nor its own for TiKV's clients.
- A range keeps all that any of its keys must. Sweeping part of a range would need a debt for each part. The excess is two ranges for each held span, and those split as they grow.
- A consumer from before version 4 holds all keys until its next connection.
- A standby learns of its parent's consumers from backups. The backup's log is one of them and reads all keys, so a standby keeps all history back to the last backup that it has passed, as it did before.

## How it is checked

- `TestEachConsumerKeepsTheHistoryOfItsOwnKeysAndOfNoOthers` runs control's real rules against consumers that know what they were promised, for 2,000 seeds.
- `TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks` runs real replicas through splits, merges, moves, restarts and late notices.
- One test takes a stopped consumer through a merge, a crash, two backups, a switchover and `gc --force`, on real processes.
- Others take one through an upgrade, and through `recover control`.
- Seventeen bugs were planted, from `hold-of-all-keys` to `forgets-by-highest-horizon`, and each was caught. The tests were written just after the code, and found no bug in it. The traps above came from reading every use.
- The history checker took any refusal's horizon for that of all keys. It still does if the horizon was forced there, or if all named consumers read those same keys. Otherwise the refusal binds only requests that include its keys, and is held only against the consumers that do.

The whole-cluster simulation has no named consumers, and so never spares a key.

# The changes up to ee6a5eae

This was the changelog until `ee6a5eae`, with one entry for each fix, newest first. Its entries have the steps for a cluster or a sink that comes from `f9a35a2`.

**A stopped cluster of `f9a35a2` [can be upgraded in place](../docs/upgrade.md#upgrade-a-cluster-below-version-3), and no earlier build's can.** The protocols between nodes have changed, and the data directories of all three roles have format 4. An older one is refused, and left as it is.
A capture node's is only a cache, and can be emptied.

**[What the fixes cost](past-runs.md#what-the-fixes-cost),** as medians of three alternating runs of `3b47792` and `e01bc32`. At the reference load, lag and CPU changed by less than the runs' spread.
With TiKV's Go client in plaintext, p99 lag rose from 30 to 62 ms, and the stores' CPU by 19%. One such writer on a hot key commits 25 times a second, where it was 47. Eight large transactions hold the checkpoint for 326 ms, where it was 466.
With the later fixes only the reference load was measured again, and it took 4% more CPU than at first. No run on separate machines has been repeated. The figures below are from the day of each fix, and mostly from a few runs on a busy machine. [The journal](bugs) has each fix's cost in full.

- **Stores that are added relieve full ones.** Add one for each full store's rack.
- **A control node whose disk alone is slow gives up the oracle's place and etcd's lead,** after a few seconds, and at most once in two minutes. That costs one failover.
- **The Kafka sink notices lost records though the broker has come back under the same leader epoch,** as one of Kafka 3.9 does that is its own controller. Its progress names its last record in each partition, which takes up to 25 more bytes for each.
  Every start now reads those records, and all that the sink's other partitions have written since its last commit. A commit reads them too if a connection has ended since the one before. Existing topics are covered, partition by partition, from the next record that the sink writes there.
  A compacted topic is refused too if another producer has replaced one of those records.
- **A control node ends if etcd fails to open its log's directory at a start,** where it gave up sound data and rejoined.
- **A range refuses new values unless a quorum of its stores is up and has room,** where a leader with a larger disk filled both of its followers for good. The refusal is `retryable`: free some space, or add stores. The protocols between nodes have new numbers, so [stop all nodes to upgrade](../docs/upgrade.md#upgrade-a-cluster-below-version-3).
- **A PostgreSQL sink with `--history` refuses `--drop TABLE` while a partition that has not been upgraded has letters for an added table,** which left no way to start either. Start that partition once first.
- **The log says `discarding a refused change` only once that is committed,** so a restore that repeats those lines takes out no version that has counted. The value is in an earlier line.
- **Dead letters that have come to fit no longer stop their own table's load.** A load that has no room for another letter replays them first.
- **A discard that is repeated after a restore holds whatever value its key has by then.** It could become a dead letter, and be billed once the flags were off. A row that `--discard` leaves out of a resend is no longer logged as a discard to repeat.
- **Two partitions that find a copy of their destination at the same moment no longer split the names.** Control passes a name only to the destination that has those of the other partitions. `SinkReport` has the new field `siblings`.
- **After a restore, `--discard KEY@TS` gives up exactly that version in every table,** and is refused if there is none. A wrong timestamp could give up earlier versions in a table that the backup lacks. Repeat the discard of a snapshot's row, which the log marks with `row=true`, with the new `--discard-row KEY@TS`.
- **`--resend` no longer accepts an altered row whose key has a dead letter,** in a PostgreSQL sink that closes no books. It cannot send that row, so it stops and names the key. Put the row back or delete it, and run `--resend` again.
- **A Python audit leaves a paused node behind a proxy that balances connections,** after ten seconds, and so does a Go client whose connection has moved to one. A long audit behind a proxy may be begun again a few times. Replies to `/healthz` have the header `Rangefeed-Node`.
- **A replay of quiet keys keeps its turn while the stores work on it,** and one that waits in a long queue there is given ever more time. Our Python and Java writers keep a transaction alive while they look for its locks after a restart.
- **Malformed replies are errors** in the OpenSearch sink, `client/kv` and Python, which now also tries again after a proxy's 503 in JSON.
- **`clock confirm` says so if the oracle must still wait for a later timestamp,** with a 409. Control logs why it refuses TiKV's Python client, if that had connected earlier.
- **A range whose stores are all down is still named after control restarts,** if the oracle had seen that for a second.
- **An idle store notices that its disk hangs,** within about twelve seconds, and `status` is then not `ready`.
- **A node goes on if nobody reads its log.** After a second it keeps up to 1 MiB of lines for later, and counts those that it drops. Sinks and other verbs still wait.
- **`status` is not `ready` while a store's Raft log has been deleted.**
- **Control moves the replicas off a store that has kept restarting for two minutes,** unless another keeps restarting too. Balance moves none to a damaged store.
- **The feed of a dead capture node no longer keeps the grace of a consumer that has been refused.**
- **A store gets its address back once another that advertised it has been down for `--repair-after`.**
- **Outages do not age a hold that `gc --force` has passed.** So if capture is gone for good, collection waits after a force until you start a capture node and delete the consumers.
- **Control passes over range ids that are in use although its disks lack them,** as after those were set back.
- **`status` shows a control node as down if it cannot dial a store,** whichever node you ask. Each `status` costs one more small call from each control node to each store.
- **Commits go on while the stores reach only a control node that is cut off from the oracle.** The place passes to it through the third.
- **A running OpenSearch sink no longer writes over a shard that was set back.** Each commit now writes a hidden document, `~reached:NAME.PARTITION:NUMBER`, in every shard, which costs one more request. A final pipeline must pass over those in the index of the progress too.
  After a change of primary the sink may connect again, and send its open changes once more. Existing indexes get the documents at the next start.
- **The OpenSearch sink no longer takes it for a write when an ingest pipeline drops a document, or changes its `_index`, `_id` or `_routing`.** A dropped document is refused, and a moved one holds up the checkpoint. Take that out of the pipeline.
  If it has already dropped or moved documents, the index may have old ones and deleted ones, so load a new one. An index with a pipeline and several shards costs one read for each bulk.
- **The Kafka sink finds partitions that were added under `f9a35a2`, however many checkpoints come before a topic's first keys.** The first start after that upgrade reads the whole of a partition that has fewer than 64 of its keys.
- **A Kafka sink that loses its broker just after a commit has succeeded remembers that success,** so it stops if the brokers then take the commit back.
- **The Parquet sink gives up an upload to S3 that has stalled for 90 seconds,** and sends it again. It used to wait for ten minutes.
- **`client/kv` no longer begins a large write again when its store is silent for a moment,** which could keep a large value from ever crossing a narrow link. A write of over 128 KiB leaves a silent store up to 1.5 s later.
- **A PostgreSQL sink that falls silent in its first commit no longer holds up the next copy,** since the server ends its session after ten seconds.
- **`client/kv` and the PostgreSQL sink leave connections that a firewall has forgotten,** within about 15 s, and so does an `audit` in Python. A statement that spends over nine seconds in the buffers of a slow link may be sent again.
- **A PostgreSQL sink that closes no books notices an altered value** at its next connection, and stops until `--resend` has mended it. The server hashes each changed row, and the whole table for each connection. Changes took a quarter to a half longer to apply. The first start reads the table once, at about 15 s for a million rows.
- **A write, or a read of the latest value, waits at a lock from below the horizon,** where it could fail with "outcome is no longer known". The write has a conflict after 1.5 s. A large transaction that waits for its turn survives a change of leader.
- **`status` names a store that keeps restarting.** The alerts `RangefeedNodeRestarting` and `RangefeedStoreSlow` are new.
- **A new sink is refused a name that has only been acknowledged,** as it is any reader's. Give it another `--name`, or release that one with `rangefeed consumer delete`.
- **A backup that is refused for its discards keeps its history,** as the consumer `NAME.at-PLACE`, until its sink runs. If you give the backup up, release that with `rangefeed consumer delete`.
- **Control's nodes can dial each other while a renewal of their certificates is half copied.**
- **Sinks:** a load after `consumer delete` skips no period in PostgreSQL. Dead letters show U+2028 and U+2029 as `%XX`, so that a database in `SQL_ASCII` can store them. OpenSearch's check of long numerals knows escapes, and the digits of every script.
- **`client/kv` and the PostgreSQL sink leave connections that a firewall has forgotten,** within about 15 s. A statement that takes over nine seconds to cross a slow link may be sent again.
- **A sink for a copy of a destination no longer takes the original's history away.** When a sink starts in a new place, the cluster keeps the old place's hold as the consumer `NAME.at-PLACE`.
  So after a restore or a move to another address, release that with `rangefeed consumer delete`, or it keeps history for `--max-hold`. A superseded sink's acknowledgement moves no hold, however late it arrives, and the Go client has `AckAsSink` for that.
- **Sinks replay their dead letters before they load an added table,** so those that have come to fit leave it room. Partitions look at each other's files once more as a load ends, and a copy's partition no longer takes a name once the original has won another.
- **PostgreSQL:** a discard that is repeated after a restore finds the row of a table that was added since the backup. Periods close after the only table has been dropped and described anew, and the first table can be dropped from a schema of its own. A sink with `--from 0` holds the history of its first bill. A resend that is given up leaves the closed states of a table with dead letters. A running sink discards again what a failover has lost.
  Each commit checks the collation of `key`, at the cost of one query. Periods that were closed without counts of their changes get them at the next start, which is refused if some are gone: restore those, or prune the period.
- **A restore that takes only seconds no longer lets an open transaction commit.** Failovers put timestamps at most a second ahead of the clock, and after a restart of all control nodes they begin that far ahead.
  So a change of oracle within ten seconds of another, or of such a restart, can take up to 1.1 s.
- **`client/kv`, `rangefeed.writer` and `Transaction.java` no longer commit in part when a copy of a running cluster is restored under them.** After a new timeline, a commit first asks once for each of its other prewrites. Copy `Transaction.java` again.
- **A timeline that begins while control has no timestamp no longer ends a transaction up to a second before its time to live.**
- **`client/kv` also gives up the rollbacks that pile up beside a range with no store up.** They could keep two cores busy for minutes. Their locks stay until they expire.
- **A scan is not stopped by a locked empty value beyond its page, and a store asks the primary of a lock from below the horizon in its reader's place.** A read that was already waiting for that lock when the horizon passed it [can still fail](bugs/a-fresh-read-failed-at-a-lock-from-below-the-horizon.md).
- **`--accept-old-stores` waits for `rangefeed store accept-old`,** so flags that are left over give nothing up after a restore. Control then admits no node until it is restarted without them, and says so. A later disk of `f9a35a2` no longer passes for old.
- **Control's old disks stop when a store of the later history comes, however long they have run.** If that store is the stray one, [`--abandon-timeline`](../docs/copied-directories.md#if-directories-of-different-ages-were-mixed) lifts the stop.
- **A request that is delayed through a restore cannot bring back a consumer that was deleted since.** After a restart of the cluster, counts of deletions are large numbers.
- **A Go client behind a proxy leaves a paused node within seconds.** A position of over 2 KiB of prefixes is checked however long that takes, and though its consumer may no longer read them. Its `history` can now have 3,600 characters.
- **A store whose table, manifest or log has a broken inode counts as damaged,** and a power cut no longer leaves a removed replica's keys for good. A lone control node's upgraded directory is refused by the earlier release. `rangefeed clock confirm` waits for up to 30 s for control to start.
- **A store whose file has a broken inode counts as damaged,** and a power cut no longer leaves a removed replica's keys for good. A lone control node's upgraded directory is refused by the earlier release. `rangefeed clock confirm` waits for up to 30 s for control to start.
- **A table without records can still be dropped after its OpenSearch index has been deleted and sent again.**
- **A Kafka sink that starts after its topics and its progress have lost records together now stops,** also within a snapshot or before an acknowledgement. Stop the readers, run `rangefeed consumer delete`, and start all afresh.
  For that it tells control of each commit first, which costs a durable write there, and it commits only while control answers.
- **A Kafka sink refuses a topic that gained partitions under `f9a35a2`,** where readers could end with old rows. Delete the topic, and start each partition with `--resend`.
- **Control and `client/kv` ignore `http_proxy` and `https_proxy`,** as all else within a cluster does. `bench` ignores `RANGEFEED_DATA`, and refuses a `--data` that is not empty: give it another.
- **`status` is not ready while a store runs whose directory has been deleted or covered,** and shows such a control node as down. A longer `--max-hold` does not revive a hold that the horizon has passed. The alert on certificates covers a chain with intermediates.
- **A store that is cut off from all other stores has its replicas replaced** after `--repair-after`. The alerts `RangefeedStoreIsolated`, `RangefeedRangesSharingRacks` and `RangefeedStoreDamaged` are new.
- **A wrong MTU between a store and capture pauses feeds only once, and on two control nodes it stops timestamps for only about ten seconds.** A control node that sees no commit for eight seconds resets its peers' connections, and uses small packets from then on. So control also returns within seconds of a long cut.
- **Feeds go on while capture is cut off from any minority of the stores,** where the limit was a third. A replay or an audit leaves a store that answers only pings.
- **A hold that `gc --force` has passed lapses as soon as its consumer is refused.** A range whose leader lost its quorum before its first commit is named.
- **A range without a quorum no longer uses up its writers' shares of other ranges' stores.** A store with 4,096 open transactions refuses a new one whose primary's range has not answered for three seconds. Begin it again once the range is back.
- **`client/kv` gives up a rollback that has found no leader for three seconds, if over 256 are looking for one.** Thousands of them could starve the process. Their locks stay until they expire.
- **A control node that leads etcd and can commit nothing, as with a wrong MTU, lets its peers elect another** after four seconds.
- **Restarts of a capture node that reaches no store, or of control beside it, use up no hold.**
- **TiKV's Python client and the Rust crate cannot connect, and stores refuse the deletes of Java's `TwoPhaseCommitter`.** The first could report a commit that reached no store, and the second sends an empty value as a delete.
  Programs that only read with `tikv-client` stop at the upgrade too. Use `rangefeed.writer` or `Transaction.java`, or give every store `--allow-unsafe-clients`.
- **A transaction that is open during a restore no longer commits in part, or on reads that were lost.** A restart of the whole cluster looks the same, and so does any other new timeline.
  So a transaction that has yet to lock all its keys then gets a retryable abort, as does one whose time to live has passed. Begin it again.
- **`client/kv` works from afar and on narrow links, follows a change of authority, commits without a link to the oracle, and shares its look-ups in a surge.** A write of 4 KiB or more waits 4 s for each MiB that is under way before it leaves a store that is cut off from its peers.
- **`commit()` of `rangefeed.writer` and of `Transaction.java` waits for a call that is still running.** To ask again after a deadline could tear the transaction.
- **TiKV's Java client finds a store that has moved.** A transaction that began below the horizon gets a `retryable` error, in place of an `abort`.
- **A store from before a restore no longer stops the oracle if its timestamps were ahead.** It is refused like any other of its history.
- **A consumer's second recovery snapshot is held though its first has lapsed,** and a frame that is slow to reach capture is called `catching_up`, and not `no_quorum`.
- **A power cut soon after a restore no longer loses the cluster.** Stores and control nodes sync their own files when they start, which takes one sync for each file. The page on backups gives each directory that it moves aside a name of its own. Control refuses an `--accept-old-stores` whose time is still to come.
- **Large values cross narrow links, to the Go reader and to snapshots, and snapshots stay within `--memory`.** A snapshot no longer reads large values ahead, and keeps its place across ranges without rows.
  A reader behind a proxy leaves a node that is cut off, so a Python reader with one address now reconnects while its checkpoint is stuck. A merged feed counts towards its consumer's half on every shard's node.
- **A control node's directory of `f9a35a2` from before a restore is kept out too.** After a restore of only control or only the stores has been started, restore every node again, as the page and the error now say.
- **A store's disk from before a restore is refused however briefly the restored stores ran.** A store that restarts now waits for one more write of control before it takes part. `--accept-old-stores` needs `--old-stores-from TIME`, and a store whose disk is later than that exits: give it its old directory, or an empty one.
- **A PostgreSQL database that is restored from before a discard is refused,** where it could bill the discarded version. Repeat the discards as `--discard KEY@TS`, with the new `--discards-repeated TIME`. A sink exits with 4 if a restore of the cluster has lost the correction that a discard counted on.
- **A sink's holds go back with a restored destination, and of two running sinks of a destination and its copy, the later is refused.** A copy that has been replaced exits at once, and no longer hides its successor in `status`. Each acknowledgement costs one more call. `client.SinkReport` has fields for these.
- **A billing period may be longer than `--max-hold`.** A state fails if changes of a skipped period are gone, and a `--resend` that can never finish is given up, so that closed states answer again.
- **The PostgreSQL sink leaves a primary that has fallen silent,** at the cost of a second connection during long statements, and its partitions fence each other after a restore. It exits with advice if a published history has no replica identity. It refuses `--dead-letter` together with a foreign key between its tables: drop one of the two. A trigger of yours can no longer alter the sink's columns of other rows.
- **A table that one partition has dropped can be dropped by all,** even if its first record has just reached another. No file could start such a sink again.
- **A time that is a number in a key has one spelling.** Keys such as `01798761600` or `1798761600.500` are now misfits of a `timestamp`. Read them into a `text` or `decimal` column under a new name, and `--drop` the old one.
- **The Kafka sink stops at a topic that has been given more partitions,** since its readers could end with old rows. Delete the topic and give `--resend`, also if an earlier build has written to added partitions. **It also stops if its topics and its progress have lost records together,** as after an unclean election or a restore of Kafka. Stop the readers, run `rangefeed consumer delete NAME`, and start all afresh. A topic of checkpoints or transactions that has lost records stops it until that topic is deleted.
- **The OpenSearch sink stops at a shard that has been set back,** as at a restored index, and needs the right to read its indexes' statistics. Each commit takes one more request for each index, and one more with several tables. A restore of the progress no longer revives keys in other indexes, and a value that is corrected at once leaves no letter. A string such as `"1e-400000000"` is refused, since it hung OpenSearch, and an ingest pipeline that removes `ts` stops the sink. `--drop TABLE` works for a table of the first file, in all sinks.
- **A paused partition of a Parquet or OpenSearch sink stores nothing that a restore has lost.** After each restart of the cluster the partitions fence each other once, so each may connect again, and in Parquet gains one empty manifest. A key that gets a table of its own also gets a last `delete` in its Parquet parent's files.
- **A new cluster with two control nodes is refused.** Run one or three. `RangefeedNoOracle` now also fires when control has stopped because its disks were set back.
- **Capture nodes that each lose another store no longer stop the checkpoint.** The stores that the best node of a shard does not hear hand over their leaders, and lead nothing until 30 s after the link is mended.
  So does a store whose streams to capture all hang, as over a link with a wrong MTU. Pushes go round a broken link between two racks at the first try. An oracle that most stores cannot reach resigns.
- **Repair and balance avoid a link between two stores that has been broken for ten seconds.** Ranges used to stay on two replicas until it was mended.
- **`RangefeedCertificateExpiring` and `cert show` count the authority's expiry too.** An authority that has expired issues nothing: make a new one.
- **Two more broken links no longer stop the checkpoint:** one between the leaders of a merge that was called off, and one from a store to both capture and the oracle. A store that the oracle does not hear now hands over its leaders, so TiKV's clients find its ranges too.
- **`status`, the page and three new alerts name a store that is full or short of room, and a shard without a capture node.** Load the new `alerts.yml`.
- **A new store whose `--control` leaves out a control node is refused,** and other nodes log an error. Such a cluster could wait for ever for its first range. List them all.
- **With `--insecure` beyond loopback, a browser gets only the page and `/healthz`,** since another site's image could create consumers. Use `curl` for the rest, or send the node's address as `Referer`.
- **Control refuses to start if certificates are added to a cluster of three, or taken away,** where it used to hang. Start it as it was founded, which loses nothing.
- **A hold that `gc --force` has passed lapses 90 minutes later.** It used to stop collection for up to `--max-hold`.
- **`consumer delete` of a PostgreSQL sink also deletes its `NAME.periods`,** with the last of its partitions. That used to hold history for three more days.
- **A store in a new or returning rack gets its share of replicas.** Balance used to stop early, and goes on after the upgrade where it had.
- **A drain outlasts a change of address, `store lost` and a new id.** Such a store used to become active again. Use `store undrain` to have it hold replicas.
- **An audit leaves a node that is cut off from a store, or paused.** No billing period closed beside such a capture node. The node now answers 503 after three seconds if another would do better, and the count begins again there.
- **`bench` ignores `RANGEFEED_CONTROL`.** It used to overwrite keys in the cluster that was exported for other verbs. Give `--control` to drive an existing one. The nodes of a local cluster ignore `RANGEFEED_CERTS`, with which it never became ready.
- **Nodes of this build and of `f9a35a2` refuse each other, and say so.** Stop all nodes, and start all on the new build. The earlier one refuses directories that this one has served from, so [back up first](../docs/copied-directories.md).
- **No disk from another history is let in.** One directory from before a restore could overwrite control's records, give wrong reads, or condemn sound disks, and a backup that was unpacked over the old files went unnoticed.
  [The new page on backups](../docs/copied-directories.md) has the procedure, and the way forward from each mixture that is refused. A store's start takes one more sync and one more write of the roster, which holds 7% fewer stores.
- **A store that has joined control's old disks no longer stops the latest for good.** Where it still stops them, `rangefeed control --abandon-timeline` lifts that. `--accept-old-stores` admits stores' old disks if no others are left.
- **A restore of the stores alone is noticed by every control node, and control forgets its ranges.** Nothing is settled while the oracle hears no quorum of some range, so history is kept for longer meanwhile.
  A range whose stores are all down loses its name at a new timeline, unless the oracle has recorded it. The latest disks check a position that a restored copy has handed out.
- **A client that stays open through a restore finds the restored ranges.** It could be unable to read. The versions of ranges that TiKV's clients see now rise with the timeline.
- **A node checks its data before it writes to it.** A damaged manifest no longer makes a store delete its tables, and a lone control node no longer erases a log that has a gap. A store's start reads its log twice.
  A store leaves another cluster's damaged data alone, and no longer ends when it drops a replica that it cannot read. A control node that is given a peer's `etcd/` rejoins as itself, and one whose disk has filled no longer calls itself damaged.
- **A control node is removed only on fresh proof,** so a late request, a copy or a wrong `--peer-advertise` can no longer end the cluster. A node that starts now waits until its peers can dial it at its peer address, and says so.
- **`ready` and `3 up` come from answers that follow the question,** and take in racks, replicas that are behind, cut off or damaged, and control's links and addresses. Together they are [the one check](../docs/operating.md#replace-a-disk) before a planned step, and `/healthz` is none.
  They come true later than they did, and `status` can take a second or two just after a node falls silent. The status has new fields that say why, and there are the metrics `rangefeed_control_ready` and `rangefeed_control_ranges_sharing_racks`. A control node that is not serving exports no count of leaderless or under-replicated ranges, which silenced their alerts.
- **The oracle no longer counts its own answers.** Control nodes that all share one `--advertise` hand out no timestamps, and `status` says why: give each its own. Any node refuses `--advertise 0.0.0.0:PORT`: name its address, or leave the flag out.
- **No outage of control, the stores or capture uses up a hold,** so history is kept for that much longer. **`gc` without `--force`** can no longer pass the retention or a hold. A hold at 0 ages from the founding, where it lapsed at once.
- **A large value reaches capture over a narrow link, and `client/kv` commits with a round trip of 300 ms.** `client/kv` also leaves a control node that is cut off, and sends its look-ups to the oracle's node.
- **`status` names a wait for a dead store though the waiting replica is still empty,** and `up --data` starts every store that its directory has.
- **One broken link no longer stops the checkpoint or snapshots,** whether between two stores or between a store and the oracle. A control node that starts amid a renewal of its certificates waits, where it took its disk for damaged.
- **Spark, DataFusion and ClickHouse find their rows when they filter Parquet files on text, JSON or bytes.** Files no longer have a page index. Each partition's first start writes its old files anew, which takes about as long as writing them did.
  An old misfit no longer stops that, or an edit. A file of the wrong size is reported, and `--resend` mends one from before a column.
- **DuckDB's macros give no short sum after a dropped table or amid an edit, and no half of a transaction.** Take the new `macros.sql`. `changes` begins where the last partition began the table.
  The `misfit` of a key that fits no table begins with `no table`, and the guide's query for other engines has a new condition that leaves those out.
- **OpenSearch's `--resend` also writes documents that were just deleted or replaced.** The sink refuses an alias that another index has or that shows tombstones, and an asynchronous translog: take the alias off, or set the durability to `request`.
  It reads only primaries, and at most 64 whole documents at a time, so a new column takes more requests. After a restore of the cluster, every partition stops at any one's lost documents.
- **Flink and Kafka Connect miss no delete in a compacted topic.** A tombstone's key now ends in a space, so compare keys as JSON. Compaction keeps each deleted key's last envelope, with its previous value.
  In the feed's format, the checkpoints of a sink with several partitions have the keys `rangefeed:checkpoint:I/N`, so tell them by their header.
- **Kafka's checkpoints vouch only for a whole table in their own topic.** To load a deleted topic again, delete `TOPIC.checkpoints` too. With `--debezium`, correcting a column amid the first snapshot takes that as well, or a new name.
  A topic that was emptied or refilled stops the sink, as do a table with one of the sink's own topics and an `--interval` above the transaction's timeout. `before` lacks `value` if that is too large.
- **The sinks' progress has format 3.** A destination of format 2 is [taken over](../docs/sinks/repairs.md#upgrade-a-sink) at its first start, and the earlier build then refuses it. PostgreSQL gains the table `NAME_discards`, which backups must include.
- **A dead letter leaves only when its key is written, replaced or discarded.** Changes that fitted no table are billed once they have one, and a replay after pruning moves no key back: that letter stays until it is discarded.
  Letters are offered at every connection, and `--drop TABLE` sends again a table that shares its prefix. With `--history`, a table that would begin after its letters is refused; give it the prefix that the sink reads.
- **In PostgreSQL a version has one verdict.** A table with constraints, indexes or triggers of yours is offered every version, at a round trip for each repeat of a key, and one with triggers is read back, so a write that they skip or alter is refused.
  A discard is recorded, and needs a correction that fits. `--discard KEY` is refused for a letter that fits now; `--discard KEY@TS` gives that up.
- **A sink refuses what it used to pass over:** an `--until` that the destination has passed (give a later one, or `0`), `--snapshot` for a table that had none (use `--resend`), dropping the column of a key's last part (add another for it),
  and a partition with other settings or another destination than the rest. `--resend` amid a load sends all of the table after it.
- **PostgreSQL's closed answers survive more mistakes.** A progress that was restored alone, or a history from another backup, stops the sink until all tables are from one backup. Inherited tables are refused (use partitions),
  the two functions fail under row-level security (use a `SECURITY DEFINER` function), and only the oldest closed periods can be deleted. A typed column that was altered by hand is filled in again.
- **`tables propose` looks at every row of wide values, and fails if no sink would take its file.** `tables check` needs only the sink's own certificate. A `timestamp` may have a small `t` or `z`, or a leap second.
  The error for a period that dead letters hold open names a key only to a role that may read the letters.
- **A tables file follows YAML aliases, and a second document in it is refused.** A destination that was loaded from a misread alias refuses the file; write out the definition that its error gives.
- **Stores refuse writes from Python's `tikv-client` and the Rust crate, and the Java client's own scans,** which can be silently wrong. Such programs stop at the upgrade, with a message.
  Write with the new `rangefeed.writer` (`pip install './python[writer]'`), and scan with `examples/java/Transaction.java`. `--allow-unsafe-clients`, on the stores or on `up`, lifts the refusals. [The clients' page](../docs/writing.md) names the releases.
- **A commit succeeds only at the timestamp that it names, and is called aborted only on proof.** More commits have an unknown outcome, which no longer fails the other requests of a Go client.
  The secondaries of TiKV's Java and Python clients now wait some 20 ms for their primary's word.
- **No read succeeds short.** Java and Python get an error for a refused scan or batch get, and a scan that does not begin in its range is refused. A reverse scan needs an upper bound once there are two ranges.
  The stock Go scan no longer misses a locked empty value, a reader passes any lock that the feed has pushed above it, and `kv scan` takes the largest `--limit`.
  `client/kv` leaves a silent store in asynchronous batch gets too.
- **What is not honoured is refused:** assertions, `RCCheckTS`, samples, keyspaces, reads at timestamp 0, `DeleteRange`, pipelined transactions and `SplitRegion`.
  Control gives the horizon only with a quorum, so a Go client that has been without one for 100 s fails its reads until it is back. A list of ranges with a hole fails after a second.
- **The position of a Go or Python reader covers exactly what the program has been given,** in both orders, in every loop and amid a snapshot. It used to bill a transaction twice, or skip a snapshot's rows.
  It covers the item that the loop has now, so do not store it after failing to apply one. Between checkpoints, `Reader.History` and `feed.history` are longer, and suit only the same client, keys and order.
  A reader in key order remembers each change above its checkpoint twice. One in commit order notices that a restore has lost such a change before it hands out another.
- **A consumer's name belongs to one set of keys, or to one sink.** Any other feed under it gets 409 `name_taken`, where it used to miss changes. Give each partition a name, and take a new name when you change a reader's keys.
  An existing name goes to its first feed after the upgrade. `ReadShards` takes no `Consumer`. A program of your own that calls `ReportSink` must set `Options.Sink`. To go back to an earlier build's sink, release its name with `consumer delete` first.
- **Python's `feed.ack()` always sends its first acknowledgement and the one at `until`,** so a short job keeps its place on a quiet prefix. It sends none amid a snapshot.
- **A snapshot under a name that the horizon has passed holds its history.** An open feed no longer ends at a restart of control because its name was deleted.
- **The Go example of billing** leaves out an invoice's lines, rounds nothing, and fails on an invoice without a carrier.
- **A capture node's lag no longer starts again from zero** when it or control restarts while a range is stuck. Until its checkpoint moves, `status`, the page and its metric may overstate the lag by a few seconds.
- **A range without a quorum is still named after control restarts,** if one of its stores is up. Stores list a few such ranges in their reports, and control has a new call, `NameRanges`.
  The heartbeats of a snapshot or a replay that waits for such a range name it too, where `held_by` was null.
- **A sink also notices a restore that has lost only the last moment** before its first snapshot, before the snapshot of some of its tables, or before the corrections that let it pass its limit on dead letters. In OpenSearch, a load may begin with one more empty commit.
- **A replaced copy of a sink exits with 1 even if the horizon has passed it.** It used to exit with 3, and advise loading a sound destination anew.
- **Control's disks that are set back by a few seconds admit no store that has heard more,** however long they have run. Disks under ten seconds old could serve on, without the consumers that were made since.
  In a backup of a running cluster, control's directories must now be no older than the stores'.
- **Control's latest disks work again after old ones have been started by mistake.** A timestamp that the old ones had handed out could mark the latest as set back, for good. The oracle now hands out nothing until it has passed that timestamp.
- **The Go client's calls report another history once every listed address is another cluster's,** as its readers do. They used to try for ever, and so could a sink.
- **Both clients report another history if a restore has lost changes that they were sent ahead of a checkpoint.** They used to call the feed broken.
- **A flood of writes holds the checkpoint less.** Stores push old locks in time, and an overloaded one gives a slow client 600 ms to bring its commit timestamp, where it gave a second.
  Fewer transactions may commit in a flood: in ours it was 2,300 to 2,900 a second, where it had been 3,000 to 4,100.
- **A consumer that is deleted and made again stays as it was acknowledged,** though a control node gets the earlier calls late.
  The Go and Python clients and `consumer delete` no longer repeat a deletion. If its node fails, they say that the outcome is unknown.
  A capture node may get them late too: acknowledgements, feeds, deletions and sinks' reports can name a [count of deletions](../docs/api.md#requests-that-arrive-late), and our clients do.
  Once a name has been deleted, those requests of its family take one more round trip.
- **The partitions of a sink no longer put two histories into one destination.** If a restore has lost one's position, or one is given another cluster, all exit with 4.
  A sink with several partitions makes two more calls for each commit, so it commits nothing while the cluster is down, and it connects to its destination again after a restart of the cluster or ten seconds without an answer. Its progress has two new fields.
  Kafka's partitions then also fence each other once, so each needs the rights to the transactional ids of all.
- **The PostgreSQL sink starts on a server with `quote_all_identifiers` on.**
- **A store that is replaced by a backup from its machine's earlier store counts as lost,** as after a wipe. Peers that restarted used to wait for it.
- **A store whose address another has advertised says so, and joins again once the address is free.**
- **A Go client that only makes calls learns of capture nodes that join.** It keeps one call open for that.
- **A new leader with very many locks holds the checkpoint for less long.** It leaves those that have rolled back for two seconds.
- **`client/kv` finds a store's new address within two seconds,** where it could take 15.
- **A store that no capture node of a shard hears gives up its leaders.** Feeds used to wait for as long as that lasted.
- **A short scan no longer waits for long ones,** unless those cross collected garbage. A long scan repeats its first few milliseconds, which at worst cost a third of their rate.
- **A consumer's position is accepted after a restart even if its certificate has since lost the position's keys.** The `history` of a consumer with a certificate is about 23 characters longer, and earlier builds cannot read it.
- **A writer that breaks the protocol can no longer change what others have read.** A read may wait one round of Raft for a prewrite that is in flight.
- **Large transactions hold the checkpoint for less long on crowded cores.** They now take turns on every store that holds their primaries, with a rest between two, and a slow store keeps their ranges for the first ten seconds. Those that queue commit a quarter less often.
- **A range that no store has reported is no longer called "range 0 on store 0",** and the page no longer blames a capture node for it.
- **A crowd of readers is sent fewer checkpoints, which leaves a capture node time for its stores.** Each feed that is being read adds 0.1 ms, divided by the cores, to the time between checkpoints.
- **A client that cancels calls keeps its connection.** A store used to close it ten seconds later, and other nodes went on charging it for replies that were gone.
- **A range that was moved by hand stays there under a new oracle too.** A move, transfer or merge takes one more write to control's disks. It also stays if it splits by itself, or a split of it fails.
- **A range's size is measured after a split even if its store restarts first,** or the range moves. An emptied range could otherwise stay unmerged for good.
- **A range leaves a shared rack at once even if a split has interrupted its move.** It used to depend on that rack for 5 s more, or for as long as it kept splitting.
- **The OpenSearch sink exits with code 4 if its index has a change above its checkpoint that a restored cluster lacks.** It used to keep that document for good. Each connection takes a search of each index.
- **The OpenSearch sink also stops at a dead letter that a restored cluster lacks,** and tries again if a shard could not be refreshed. With over two million documents above its checkpoint, it catches up in stages, so that its memory stays bounded.
- **The OpenSearch sink makes those checks before it writes,** if a timeline has begun since its checkpoint. It then reads the feed twice as far as its last document, and waits for the checkpoint to get there.
- **Emptied ranges merge even if `--max-range-size` is only a few MiB.** A store reports a size whenever it has shrunk by a quarter, and measures a small range again once it is quiet.
- **A sink that has passed its limit on dead letters exits with code 4 if a restore loses the corrections that let it.** It used to go on without those records, and without letters for them. The letter that has no key now has a `history`.
- **The Parquet sink reports a published file or manifest that is missing,** and then exits with code 1 at `--until`. It reads all its partition's manifests once after each start, beside its other work.
- **The OpenSearch sink keeps a dead letter above its checkpoint across a start.** It could hide that a document was older than the checkpoint.
- **The Parquet sink refuses files that have outlasted their manifests,** whose rows it used to write a second time. On S3, an upload that lands late can no longer bring a file's old columns back.
- **The Kafka sink no longer exits if its OAuth provider comes back in the middle of a login.**
- **The PostgreSQL sink refuses a table whose name its own SQL uses.** In one called `c`, the history could get another row's previous value.
- **A store joins again if a copy of its disk has joined elsewhere.** It used to wait for ever, and could keep its ranges without a leader. Its peers leave its old address too.
- **A move, merge or transfer outlasts a short stall of control.** It waits up to 20 s before it answers 503.
- **A control node refuses a peer's directory.** Two that were started on each other's used to stop the cluster for good, even once they had their own again.
- **A store refuses the rollback of a shed transaction if its timestamp lies in the future,** like any other request. It used to succeed, and do nothing.
- **Damage to one control node's database no longer stops control** while a second node needs its log or a copy, and the third has restarted.
- **A feed with `order=key` goes on past a range without a quorum** even if capture restarts or its spill fills, and however many changes lack their previous values. In those cases it pauses for 5 s or more (we have seen 30), and closes when the range returns, to be resumed.
- **The check of a position goes on for as long as its consumer keeps asking.** Many at once could time out in their queue for ever.
- **A lock with another writer's start no longer uses up that writer's share** of a full or crowded store.
- **A writer on one host can no longer stop the small transactions of other hosts,** however many connections it opens. Old locks keep a brief large transaction out for a minute, where it was an hour. A store evicts from its reserve only as a last resort,
  and a crowd of old transactions has nobody shed. A store that is attacked may hold eight times `--max-txn-size` in locks, where it was four.
  With that and its 96 running reads, where there were 32, a store whose clients you do not trust needs 12 GiB, where it needed 8.
- **Control no longer waits for ever** if its leader had crashed before saving a commit, one node needs a copy of the database, and the third is rejoining. A control node also waits a second for its peer port.
- **Two more ways for an old disk to do harm are closed.** It no longer applies entries that were never committed, or panics, on a notice from a leader that cannot check it.
  And control refuses a disk that was set aside before a move, even if it has counted more writes than the copy that took its place. A store's start takes one more sync.
- **A flood of calls, resets, pings, HTTP requests or connections no longer stops a store or a capture node,** and with it the checkpoint. Their clients now take turns in a flood, as control's did.
- **A read of up to 64 keys no longer waits for long scans.**
- **A flood no longer keeps a node from stopping.**
- **A control node that is short of CPU no longer lets thousands of calls in at once.** On a store that is, many idle locks hold the checkpoint for half as long.
- **A new leader passes many old locks sooner,** since a full call of pushes no longer waits for a tick.
- **Many long scans at once no longer slow a store's writes and the checkpoint,** or cost it its leaders. Between 11% and 38% fewer of them finish meanwhile.
- **A read is charged for the locks that it has met,** with their keys and values, while it waits for its turn.
- **A consumer's `history` can no longer have a sharded feed count keys that the consumer may not read.** A control node that lags no longer waits for ever under a leader whose database is damaged.
- **One consumer cannot keep others' positions from being checked,** and feeds of many prefixes are not dropped while they wait for that. A replay of large values no longer has a store read them many times over. Padded frames are charged in full.
- **A position with a very long `start` and `end` is checked whatever keys it is resumed with.** If they come to over 2 KiB, its `history` can have 11,200 characters. An acknowledgement may have 16 KiB.
- **Four more ways for a client to take gigabytes are closed:** repeated contexts, requests of methods that control does not serve, many scans of ranges at once, and deadlines that outlived their connection.
- **An overload holds the checkpoint for less long.** Once a store has 4,096 open transactions, each writer may open only 64 more at a time; raising `--max-txn-keys` raises the first figure. In a flood, a refusal that ends a transaction
  can take up to 5 s if its request allows that. Requests that name none of their transaction's locks wait behind commits, and can be refused. Timestamps that are never used no longer put off shedding.
  A store whose rounds of Raft take over 150 ms has as few as 32 entries in flight, which we have not measured on slow disks.
- **A gRPC reply that its client leaves unread for 30 s closes the connection,** unless that has a feed open.
- **A store reads at most 256 MiB ahead of its handlers,** and leaves the rest in its clients' sockets. A request in tiny frames takes no more memory than any other. A control node takes about 15,000 open calls, where it took 30,000.
- **PostgreSQL's `COPY` no longer gives a new column as null.** The sink names the column only once all older transactions have ended, and writes nothing until then.
- **A PostgreSQL table that was restored from another backup than the rest gives no state.** After any restore or rewrite, each state costs one more scan until the next close. After the upgrade to this release, states are errors until the first close. A column that a backup lacked is filled in again,
  one whose comment was replaced is no longer rewritten, and the delete of a key that no column can hold is no dead letter.
- **A PostgreSQL row that was set back is not counted twice in earlier states,** even if it has the same value, and `--resend` gives it the timestamp of its last change.
- **A PostgreSQL sink without `--history`, or with `--period 0`, notices any table of rows that was set back alone.** That costs it two more lookups for each key, and a scan of its tables whenever it connects. It loads a backlog about 30% more slowly.
- **A PostgreSQL table that was set back alone to before it gained a column gives no answer, and stops the sink,** even if it has had no change since.
- **The PostgreSQL sink stops at a restored table that has an earlier column of the same name.** After a restore or a rewrite, it works out all typed columns again before it writes.
- **A restored PostgreSQL table with an earlier column of the same name gives no bill or state,** even before the sink has run. Each closed period keeps sums of its answers, which an edit of the columns, and the first start of this release, work out by reading the tables.
- **A PostgreSQL close notices a number that has changed its sign, and rows that have swapped their values.** The first close after the upgrade leaves typed columns out of the books, as after an edit. A close takes about half as long again.
- **The PostgreSQL sink refuses JSON whose exponents add up to over eight million digits** where it would become `jsonb`. One such value could stop the sink for good after a restore.
- **The PostgreSQL sink refuses a collation to which two keys can be equal,** and a file in which two names lead to one table.
- **`--resend` into a PostgreSQL table that was emptied during a load survives a reconnection.**
- **The Parquet sink fills no gap among its manifests,** and DuckDB's macros notice one that was filled during a restore. Manifests have the new fields `id` and `follows`, and each connection lists the later ones.
- **The Go client's feed no longer seems to have reached `Until`** when its context is cancelled with an `io.EOF` as the cause.
- **Only the PostgreSQL sink may change its tables.** A trigger refuses anybody else, but for pruning, `TRUNCATE` and your own columns. To put rows back from a backup, `SET rangefeed.writing = on`. The first start must be by the tables' owner.
  No widening rewrites a table: a wider scale makes the column a plain `numeric`, and a `bigint` can no longer become a `decimal` under its name. A query that began before a column was added fails on the plain tables too.
  `--resend` mends a row whose last change is gone, for which each close hashes the rows twice as often.
- **A delayed request of an earlier OpenSearch sink cannot replace its successor's document.** A document that is written again costs one more read, and its `_version` rises above its `ts`.
  A new index whose template restricts `_source` is refused. DuckDB's `changes_with_misfits` no longer rounds if a file is replaced during the query.
- **The Kafka sink finishes a hanging transaction whose outcome or producer the brokers have forgotten,** and refuses Debezium's side topics if they are ahead of its progress. With Debezium each commit takes one more round trip.
  The guide's Flink job has its totals again after any number of dead letters. A sink that is upgraded while it has letters needs one `--resend` for that.
- **Large transactions commit one at a time** on each store, so that three of the largest hold the checkpoint for about half as long. One with over 4,096 keys or 4 MiB may wait for up to ten seconds, and be sent for new commit timestamps.
- **`verify` judges the worst consumer's real age,** less only what the machine was measured to take, and fails a run in which an attack did not happen.
- **`--max-txn-keys` and `--max-txn-size` may be lowered,** to a quarter of their defaults. An audit asks all stores at once.
- **`client/kv` recovers from an overload.** A `Commit` that an overloaded cluster refuses may take up to 10 s, and one caller's deadline no longer makes the client doubt a store.
- **An overload ends sooner.** Refusals are held for varied times, shedding begins earlier, and one slow rack of three no longer sheds for everybody. A rollback that frees no lock and
  has waited too long now gets a `retryable` error in place of `ServerIsBusy`, so that clients do not repeat it.
- **An old disk of a store can no longer lose a commit.** A store that has restarted takes no part in a range until it has heard from the other two. The cost is that a range stops if one of its stores
  restarts while another is away, until that returns or the new `rangefeed store lost` gives it up. `status` (`waits_for`), the page, the log and the alert `RangefeedStoreAwaited` say so.
  A timeline now begins when two replicas of a range were down together. At 150,000 ranges, a rack that restarts is healthy after 2.5 s, where it was 1.8.
- **Nor can an old disk from before a move,** whatever becomes of the stores that the range has left. Each move now takes one more call and a write to control's disks. A timeline also begins if a store restarts,
  or is given up, before a peer that has restarted has caught up from it.
- **Store.** Replicated ranges that split, merge, move and change leaders, with optimistic transactions over
  TiKV's protocol. Control moves leaders off a store that stalls or is badly connected. Data that a store gives up as old or
  damaged is kept under `retired/` until the cluster is fully replicated without it.
- **While the oracle sheds, no one client can take all the good timestamps,** nor turn shedding off with a large batch. A modest client's timestamps may then take a millisecond longer.
- **Another writer cannot make a client from `client/kv` panic** by giving one start timestamp two primaries.
- **TiKV's Python client can end an expired lock in its way.** It failed with `unknown method KvCleanup`.
- **With certificates, no writer can commit another's transaction.** All of a transaction must be sent with one certificate's name. Locks and commits now record it, so the format on disk has changed, and each binary refuses the other's directories.
  `ResolveLock` waits for the primary's word even if it comes from the lock's own writer, and no longer commits a primary.
  A commit that finds its primary committed at another timestamp, perhaps by another writer, gets an unknown outcome in place of a success.
- **A transaction that is still taking locks is not rolled back for the feed,** whichever ranges they are in. A new leader passes locks from below the horizon at once, and a deleted key's garbage no longer slows its store.
- **No writer can end another's secondary against its primary.** A request for a secondary from any but the writer that locked it waits for the primary's word. Without certificates, that is any other connection.
  A prewrite that differs from the lock that its transaction already has, or that comes after the commit, is refused. A read passes a lock only on its primary's word, which can add a push to it, or about 100 ms to a read of the latest value.
- **A time to live may end at most an hour ahead.** A prewrite that asks for more is refused, and a heartbeat is told that it gets no more. So the locks of a writer that has gone always expire.
- **A store that is full of locks keeps half of its reserve for those that expire within half a minute.** While it uses that half, it refuses a prewrite with a longer time to live unless its host's share of the last reserve has room, and grants a heartbeat no more.
  A few small transactions no longer cost the third of three of the largest its last prewrite.
- **A read waits until the oracle has passed its timestamp,** which adds up to 10 ms to a fresh read in a small cluster, 50 in a large one and 76 on a quiet store, and is refused if it is over 250 ms ahead. `CheckTxnStatus` and `BatchRollback` give an error
  for a transaction whose commit may have been collected. Neither collected garbage nor locks below the horizon stop the checkpoint.
- **A store refuses** a rollback of over 32 MiB of keys, a key of over 4 KiB in `ResolveLock`, a scan's bound of over 8 KiB, and a request that is not strictly well-formed.
- **No clock can have history collected early, or leave timestamps far ahead.** Timestamps follow a leap of the clocks by 30 s at most, and no leap or outage ages history or a hold.
  After all control nodes were down for over an hour, at once or in several outages within six weeks, they wait for `rangefeed clock confirm TIME`. `status` and the alert `RangefeedClocksDisagree` show clocks that are not believed.
- **A control node notices a write that is missing from its database,** a lone one too, and refuses a leader's copy that lacks one.
- **A feed that is open during a restore sends nothing more once a restored store serves.** The cost is that feeds pause when control has had no quorum for half a second, and that stores join 550 ms later after a restart of the cluster.
- **Fewer positions are refused after a restart.** One of very long prefixes can be resumed with any keys, and a loop of restarts forgets only its shortest runs.
- **A store reads the old changes of eight ranges at once,** so that a gap which lies hours back is not held to one read of the disk at a time.
- **A move over a slow link is no longer given up** while it makes progress, and a range that is slow to read can be split.
- **A control node that has just started says "try again"** in place of "none", to `range list`, `abort`, `gc` and `store remove`. `store drain` waits until every range has a leader.
- **Disks can be replaced without end.** Stores that are gone take no room in the roster, and PD's `GetAllStores` no longer lists them.
- **A slower cluster makes less work for itself.** Pushes follow how long locks usually live (`rangefeed_store_push_age_seconds`) and are rationed. A watermark
  no longer lists laggards. Control alone moves leaders for slowness or balance, within one budget. An election after `kill -9` no longer takes an extra
  1.5 s every other time. The protocols between nodes have changed, so this version cannot be mixed with earlier ones.
- **Moves use joint consensus,** so no step of a move, repair, drain or merge depends on one rack. `status` shows `racks`, and warns when fewer than three are up.
  `verify --faults rack-loss --racks N` loses whole racks amid moves and merges.
- **The Raft log has files of its own,** and Pebble is written in the background, with large values apart from their keys. `bench` reports the
  bytes written for each byte replicated.
- **`deploy/bench-hosts.sh` runs one benchmark on many machines.** `bench` reports pushes, frames, proposals and changes of leader for each commit,
  and each store's CPU and memory. `bench gather`, `--give-up` for the parts of a run, and `rangefeed_store_push_calls_total` are new.
- **The oracle sheds load.** In an overload it marks start timestamps, and every store refuses those transactions with a `retryable` error. Their rollbacks write nothing.
  `rangefeed_store_refused_percent` has given way to `rangefeed_store_delay_seconds`, `rangefeed_control_store_delay_seconds` and `rangefeed_control_admitted_timestamps_per_second`.
  `bench --own-cores` keeps the clients and the nodes on separate cores. The scenario `overload-stalls`, `bench load --surge` and `bench-hosts.sh --peak` are new.
- **Every call between nodes names its cluster,** and so do frames. A node that has inherited the address of another cluster's refuses them, and that cluster's TiKV clients too.
- **A store refuses the clients and nodes of a restored copy of its cluster,** and clients of another cluster even if they name none. After a restart of the whole cluster, clients look their ranges up again. No feed is merged from the shards of both.
- **A failed read ends a store,** where it could give an empty value or a short scan. A store with a damaged table rejoins as a new one, but only once every range has a quorum without it, and a leader that has since read all of its own tables. A damaged store leads only where no other can.
  For that all other stores read their disks once, which on large disks takes hours.
- **A start no longer trusts what a failed sync has left in the kernel's cache.** It writes the end of its log again, which on a control node is up to 64 MB.
- **Five ways for a range to stay frozen or without a leader are closed:** a split that was never committed, a flood of campaigns at a late store, a power cut amid a move or after one was called off, and an old disk amid a merge.
  The frames between stores have changed. After a merge, the commit of a secondary in the right range waits for its primary's word, or the feed could have skipped it.
- **A store keeps a reserve on its disk,** of a tenth or 1 GiB, and collects garbage within that. Near it, the store is given no replica, and at it, it refuses new values.
  A store whose disk has filled starts again on that disk, for which it always keeps a ballast file. If it fills again, the store stays stopped until it has room, is needed or has been replaced.
- **A large entry or snapshot crosses a slow link.** A transfer that is making progress is no longer given up.
- **A large range is repaired under writes.** If it takes over 128 MiB while a snapshot of it is sent, it refuses prewrites with a `retryable` error until the new replica has caught up.
- **Bounded clients.** What a client can make a store hold is bounded in bytes. Beyond that it gets `ServerIsBusy`, and one
  that never reads is cut off. `rangefeed_store_refusals_total` counts both. A store's garbage is bounded too. Control and capture nodes close the connection
  that holds the most once clients hold too much (`rangefeed_node_client_bytes`). Large batches of timestamps cannot run the oracle ahead.
- **New limits at every node's port.** Each role has a share of the connections, one certificate at most half, and a monitor's 256. Clients get at most half of the
  limit on open files. A request may have 100 HTTP headers or 4 KiB of gRPC's, and an error 2 KiB. A client without a feed that reads nothing
  for 30 s is dropped. A flood of calls to control takes turns.
- **A caller's TLS handshake may have 32 KiB,** and `rangefeed cert` makes no certificate of over 24 KiB. A monitor's certificate runs four requests at a time.
- **The systemd units restart a crash.** A sink's ends by SIGABRT, and no longer with exit code 2. A node is restarted whatever its code, so also after a mistake in its flags. A node that is stuck, or whose stop takes 20 s, exits with 1.
  The critical alerts `RangefeedNoControl` and `RangefeedPromiseBroken` are new, with the metric `rangefeed_capture_broken_promise`.
- **Writers cost only themselves.** Hot keys, floods on one lock, slow clients and concurrent large transactions no longer stop the checkpoint.
  An overloaded store refuses new transactions, with `ServerIsBusy` or a `retryable` error. Timestamps from the future, and commits of secondaries
  below the feed's watermark, are refused. A reader that meets a live lock waits about 30 ms before it may pass. The metrics `lock_asks` and
  `commits_turned_back` are now `pushes` and `commit_ts_expired`. Stores of this version cannot be mixed with earlier ones.
- **No position is served unchecked after a possible restore.** Stores keep the evidence below the horizon, so a forced `gc` frees the latest versions about 17 s later. A position that still cannot be checked gets
  410, or 400 if only its keys have changed. `history` grows with a feed's prefixes, up to 3,000 characters. A capture node that has not heard from a quorum of control for half a second sends only heartbeats, even in a replay. A snapshot may begin with a `progress` line.
- **Feeds that wait are charged for what they hold,** merged ones too. A merged feed with `order=key` goes on through an outage in bounded memory, and may close if it loses a shard's node.
  Reads that wait for a range no longer keep their caller's slots, and an audit of a shard takes one. `order=key` with `before=true` goes on past a range without a quorum.
- **Capture's log is now format 2,** so that files of another log cannot hide a gap in it. A restart of control no longer ends a capture node.
- **Clients.** Python retries a reply whose headers were cut short, and `feed.ack()` is refused by another cluster (the call takes `history`). `kv get`, `kv scan` and `client/kv`'s scans
  see a locked key whose value is empty. `client/kv` refuses to open clients of two authorities in one process, where one of them used to hang.
- **One old disk of control loses nothing.** A control node that starts now needs both of the others, so a restart while one is down stops control until that one is back or replaced.
  `status`, the page and the log say which node waits for which. Control deletes its `retired/` only once the whole cluster has run for a minute without it.
- **Exit code 0 means that the job was done.** `sink --until` and `tail --until` exit with 1 if a signal stops them first, and so does any verb whose output cannot be written.
- **A bill is right or is an error.** PostgreSQL's two functions fail for an open period in a join too, and with SQLSTATE 40001 under a snapshot that is older than an edit. A column that is corrected during
  a partitioned snapshot reaches every row. Periods that PostgreSQL has lost are closed again, and those that can never be closed show in `status`. The guide's pruning now keeps each live key's last change.
- **Parquet.** A manifest appears only after its files. That takes five more small requests for each commit. On S3 a move is a download and a conditional upload, so each file crosses the network three times, and the service must honour `If-Match`. The image has a `/tmp`.
  DuckDB's macros fail until every partition's `--resend` is in, and if columns have changed since they were read.
- **Kafka.** A sink claims each topic in `TOPIC.owner`, never refuses a delete, finishes a transaction that a broker has left hanging, and stops if a topic has lost records.
  Each commit waits for its markers, and a change of leader makes the sink send its open transaction again. Finishing a transaction needs the right to alter the cluster.
  A sink's topics may have 4,096 partitions in all.
  It also stops if its progress topic has lost records. After a change of leader it reads what its topics have gained since its last commit.
  The guide's Flink job gives null totals while the sink is loading or has dead letters, and while the job has not caught up. For that each envelope has the header
  `rangefeed.row_hash`, and a topic from an earlier release needs one `--resend` before the new job gives totals.
- **OpenSearch.** Every partition notices an index that was deleted or restored. Each copy writes through aliases of its own, and so needs the right to manage them.
  An interrupted edit is finished or undone, and JSON over 100 levels deep is refused. In all three sinks, a running partition with an older tables file now stops.
- **A PostgreSQL table that is emptied or restored alone** stops its sink, and so does a `DELETE` of all rows under a running one. Its bills and states are then errors, as they are during a restore. A table's states are also errors while it is sent again.
  Each commit takes more round trips for that. A bill or a state is an error if changes of its closed periods are gone or repeated, which costs each answer one more scan of them. States are errors
  after a close has failed, or `--resend` has left out a dead letter, until the next close.
- **Bad values no longer stop a sink for good.** Once the store is corrected, a sink passes the limit on dead letters. In PostgreSQL with `--history`, `--discard` and the new `--discard-until` apply as a change is refused.
  A very long number no longer crashes a sink, and one whose exponent is beyond 32,767 is a misfit of a `text` column. `--discard` takes a key as the letters show it.
- **A sink's name stays its own** until `consumer delete`, even when it has stopped or finished. The copy that started last wins even if an earlier one was paused as it started, so a sink now waits for the cluster before it connects to its destination.
  Of two that start within a quarter of a second, either may win. A paused copy no longer holds up its successor's closes.
- **A damaged control node rejoins,** and never hands out a damaged record. Its records have checksums, which changed their format, and a start reads its database once more.
  Its peer port keeps at most 256 strangers, who can no longer end the node.
- **Restores.** Stores that are all set back under a running control now give `history_diverged`, and capture drops what they lost. A restart of control
  no longer causes that error, and a snapshot from during an outage no longer escapes it. Control starts from copies of its nodes that were taken a moment apart.
  The format of `history` has changed, and older ones are refused.
- **Transactions have a limit:** 32,768 keys and 32 MiB in a range, and three times that for all on a store. The store's `--max-txn-keys` and `--max-txn-size` change it.
  A full store still takes small transactions. `rangefeed_store_lock_bytes` now counts values, and `rangefeed_store_locks` is new. Floods of heartbeats or rollbacks
  can no longer exhaust a store's memory, stall it, or freeze the checkpoint.
- **`before=true` no longer falls seconds behind.** While some feed wants them, leaders read each previous value once and send it after the change. Capture keeps it on disk within `--disk`.
  `bench` has the scenarios `previous` and `previous-faults`. `rangefeed_capture_previous_log_bytes` and `rangefeed_capture_feed_previous_values_total` are new.
- **Long replays.** A consumer that is beyond capture's log reads the stores in long stretches, which are sorted within `--disk`, and a scan
  no longer reads a range's whole index. `bench` has `--held`, and the scenarios `stall-ten-minutes`, `stall-full-stores`, `old-gap` and `feed-options`.
  Readers that fell behind together share one scan. `deploy/bench-hosts.sh` has `--stall`, and a report says what a catch-up cost the others.
  The tables of older stores are scanned without their index by time until they have been compacted.
- **Catch-up from memory.** A range that changes leaders rejoins the feed without a scan of the disk. Capture logs when
  its checkpoint is behind, and why.
- **Hot keys and refusals** show in `status` and on the web page while they last: the key, or the rate and the main reason.
  There are alerts for a hot key, an overloaded store and one at its limit of locks, and a row on the dashboard.
- **Control.** The timestamp oracle, the range directory, rack-aware placement, the garbage-collection horizon
  and the admin API.
- **Feed.** Every committed change, with checkpoints, over HTTP and gRPC: exact resume, key filters, partitions,
  snapshots, previous values, named consumers and audits. Capture nodes can be sharded. Clients for Go and Python.
- **A table says which keys are its own,** with `pattern: invoice/{id}`. A key that matches no pattern, or spells a number in another way, is a misfit.
  `tables check` also finds columns that are always null and tables without keys. `timestamp(ms)` and the like take epoch numbers, and `tables propose` keeps money a decimal.
- **One way to describe a table.** `--value-type` and `--text` are gone: say `value:` in the tables file. Without a file every sink takes any value, and
  needs only `--table`, `--topic` or `--index`. A sink's own tables and topics are always named after `--name`, which defaults to that.
- **Parquet files appear in `tables/` only once they are committed,** and a new column replaces them in place, so Spark and Trino can read the directory. DuckDB's
  `state()` fails on a load that is unfinished, lacks a partition, a manifest or a file, or has misfits. Earlier locations are refused. On S3 the sink needs `s3:DeleteObject`.
- **Kafka.** A table's new topic never expires, and one that has been deleted stops the sink until `--resend`. The guide's Flink table has a primary key,
  without which a dead letter left its sums wrong. A time in the year 10000 no longer ends a Flink job.
- **Several prefixes** in one feed, snapshot, audit or sink, in one order under one checkpoint: repeat `prefix`.
- **One history.** Each checkpoint has a `history`, which the clients and sinks resume with. Another cluster, or one restored from
  older disks, answers 409 `history_diverged`, and verbs exit with code 4. `verify` has the fault `set-back`.
- **Named consumers** are created by their first feed, which says so, and miss nothing before their first acknowledgement.
- **Clients.** Python has asyncio (`rangefeed.aio`), `audit` and `feed.ack()`. Go's learns of capture nodes as they
  join. Both leave a node that is cut off from the stores in mid-snapshot. Capture nodes serve `GET /v1/audit`.
- **Sinks** for Kafka, PostgreSQL, Parquet and OpenSearch.
- **Tables.** One file (`--tables`) maps prefixes to tables with typed columns, for every sink. `rangefeed tables propose`
  writes it from the data, and `check` tries it. A column can be added without a reload.
- **A tables file may only grow,** so a closed period's answer never changes. A narrower type, another source or a missing column or table is refused before anything is written, as is
  an older file; `--drop` gives up a column, or a table that was added by mistake. A table can be added to a running sink, or sent again with `--resend`, in place. Kafka sends a table again for a new column.
- **Dead letters are kept in the destination,** at most 1,000 for each partition, and show in `status`, the page and `rangefeed_control_sink_dead_letters` until they are settled. `--dead-letter` takes no
  file, and `--replay` is gone: every start replays. PostgreSQL closes no period while one is outstanding, and books it in the period in which it committed; `--discard` gives one up.
  The bill reads `TABLE_in_period(end)`, which fails for an open period. Kafka's checkpoints carry `refused` and `dead_letters`, and DuckDB's `changes` fails for a misfit.
  Destinations of earlier builds must be loaded again.
- **A sink's name is one destination's,** and a sink that has finished its batch is not late.
- **PostgreSQL** keeps each change's commit time and previous value, and gives the state as of any closed period. A period
  closes only if the rows in the tables add up. Keys are text and values JSON by default.
  `--history` always loads a snapshot. Constraints that would refuse valid changes are refused at the start, as is a table or
  an index with another sink's rows. Tables that earlier builds made must be loaded again.
- **Parquet** has typed files for each table, fills in new columns by itself, and has text and JSON without a tables file.
  **Kafka** has a topic for each table, client certificates and OAuth. Its Debezium records carry schemas, and their checkpoints
  are in `TOPIC.checkpoints`, so Flink and Kafka Connect read them. Both refuse another sink's output, and the Parquet
  locations and Debezium topics of earlier builds.
- **Security.** Mutual TLS with `rangefeed cert`, reloaded without a restart. Roles, and consumers limited to key
  prefixes.
- **Operations.** A web page on every control node, Prometheus alert rules with a runbook, a Grafana dashboard,
  a Dockerfile and a systemd unit. A node whose disk hangs says so, and is treated as down until it goes on.
  Sinks show their state and last error in `status` and on the page, and have alerts and a unit of their own.
  `RangefeedConsumerBehind` allows a sink its interval.
- **Command line.** A verb for each call of the API, `kv` to read and write keys, and shell completion.
  A flag that is given twice, or that would have no effect, is bad usage. A verb that waits for a quorum says why, and
  `kv` has `--timeout`.
- **Tools.** `up` and `demo` run a local cluster, `bench` measures one, and `verify` checks the promises under faults,
  with `--bulk` at thousands of commits a second. Its `--hostile` writers break the protocol and try to hold the checkpoint.
- **Benchmark.** The generator no longer holds transactions back in an overload. It can write through TiKV's Go client (`--stock`)
  and run another build's nodes (`--binary`), and reports even when the cluster freezes. New scenarios: `hot-key`, `skewed`,
  `overload`, `overload-transfers`, `awkward-clients`, `large`, `large-split`, `large-move` and `large-dead`.

# Journal

Why Rangefeed is built as it is. Each entry has a problem, the options, what was measured and on what, and the
guesses that were wrong. Entries are a record, and their figures are of the day: [docs/](../docs/architecture.md)
describes the system as it stands. Some speak of *Harborline*, the freight marketplace that we design for: 400 stores,
150,000 ranges of 600 MB and 250,000 commits a second.

## The store

- [raft-log](raft-log.md): one journal for the entries of all ranges, and locks in memory.
- [log-files](log-files.md): that journal in files of its own, Pebble without a log, and values apart from keys.
- [catching-up-by-versions](catching-up-by-versions.md): a follower that the log no longer reaches is sent only the newer versions, and why the journal is not kept instead.
- [freeing-replaced-bytes](freeing-replaced-bytes.md): tables that a snapshot has cut, snapshots that wait for room, and placement by the bytes that stay.
- [store-loop](store-loop.md): one loop for all ranges, and how it bears an overload.
- [client-memory](client-memory.md): bounding in bytes what clients make a store hold, without ceasing to read them.
- [uptime](uptime.md): a quiet store through a simulated week, and all else that grew with time.
- [support](support.md): confirming leadership, and resolving idle ranges, at no cost for each range.
- [locks](locks.md): keeping long transactions and dead clients from holding the checkpoint.
- [pushing](pushing.md): the second design for that, in which a push writes nothing.
- [pacing-pushes](pacing-pushes.md): pushing by how long locks usually live, and a ration of calls.
- [calm-lag](calm-lag.md): a `min_commit_ts` ahead of the fence, and watermarks sent when they can rise.
- [lying-clients](lying-clients.md): why no client can change a closed interval, and the lag that this cost.
- [hot-keys](hot-keys.md): latches, waiting for locks, and pacing the losers.
- [admission](admission.md): a bound on each turn, and four designs for what an overloaded store refuses.
- [the-writers-window](the-writers-window.md): calls beyond what ends in good time wait unsent in the writer.
- [refusing-http-cheaply](refusing-http-cheaply.md): a node that is short of CPU refuses beneath its HTTP server, and why 90% of the peak is out of reach there.
- [the-reference-load-again](the-reference-load-again.md): the headline figures, timed in turn with those of c8955f36.
- [starved-stores-push-the-most](starved-stores-push-the-most.md): why twelve stores to a core collapse, and eight small changes that do not cure it.
- [a-store-that-only-refuses](a-store-that-only-refuses.md): why no bound on open transactions keeps promise 12 on starved stores, and what halves the age.
- [a-sudden-load](a-sudden-load.md): why a Go writer collapsed beyond the peak, with half of the machine idle.
- [room-for-parts](room-for-parts.md): why starved stores closed their own window, and the oracle shed for stalls.
- [a-beat-above-its-batch](a-beat-above-its-batch.md): less lag in a large cluster, with no more messages.
- [the-plain-commit-call](the-plain-commit-call.md): one call without gRPC for all our writers, and what it saves.
- [shedding](shedding.md): the oracle marks what an overloaded cluster refuses, and a collapse that was our generator's.
- [failover](failover.md): where a lost rack's second went, and why its return was worse.
- [sick-stores](sick-stores.md): the first design for a store that is slow or stutters, which stepped aside by itself.
- [slow-stores](slow-stores.md): the second, with one authority and one budget for moving leaders.
- [saturated-stores](saturated-stores.md): finding the stores that are short of cores, and a budget of their own.
- [large-transactions](large-transactions.md): transactions larger than capture's memory, and what they cost others.
- [lock-limits](lock-limits.md): a hard limit on locks, and requests whose cost grew with what came before.
- [split-and-merge](split-and-merge.md): splits without elections, and merges as two-phase commit.
- [store-shape](store-shape.md): how `replica.Host` was taken apart, where Raft is drained, and why applying only lists its results.
- [raft-path](raft-path.md): what etcd/raft costs the loop, steady followers that do without it, and one proposal for a range's writes of a turn.
- [cheap-steps](cheap-steps.md): six small changes for speed, each measured alone and kept as a patch.
- [sequenced-commits](sequenced-commits.md): a commit protocol whose locks hold no watermark, its rules and model, and how blind writes share a hot key.
- [the-default-commit-protocol](the-default-commit-protocol.md): which protocol is the default and why; sessions, `kv.Connect` and the ids of `/v1/txn`.
- [python-and-java-writers](python-and-java-writers.md): moving both to the commit call, with timings, and the Java module's design.
- [a-flink-source](a-flink-source.md): a place in Flink's state, the checkpoint as its watermark, and why the partitions are fixed.
- [store-cpu](store-cpu.md): what a commit costs a store, where the tail of the lag came from, and what limits the peak.
- [peak](peak.md): what sequenced commits cost, why whole minutes at 50,000 a second failed, and what limits the peak now.
- [limiting-to-what-is-carried](limiting-to-what-is-carried.md): why sequenced commits have twice the window, and a limiter that was not kept.
- [sequenced-at-size](sequenced-at-size.md): 400 and 1,000 stores on separate machines, three bugs that they found, and an overload that is still open.
- [the-log-of-decisions](the-log-of-decisions.md): how control keeps its stamps through failovers, old disks and a rebuild, and what that costs the oracle.
- [the-logs-queue](the-logs-queue.md): why a batch took 134 ms to become durable on separate machines, and why the peers now send the batches to capture.
- [the-logs-default](the-logs-default.md): what the log gains and costs on real machines, and why it is on from 32 stores.
- [guards](guards.md): why two-phase commits pay nothing for the log of decisions while it is off, and the rules that its model added.
- [where-the-time-goes](where-the-time-goes.md): the full load on 400 stores, step by step, beside what the hardware allows.
- [tracing-the-tail](tracing-the-tail.md): what each checkpoint waited for, a store that capture misses, and what keeps a large cluster busy.
- [thrifty-stores](thrifty-stores.md): why a calm store of a large cluster runs on one core.
- [fewer-turns](fewer-turns.md): what woke 100 stores, a cadence for large clusters, and charging a turn for its work.
- [quiet-cluster](quiet-cluster.md): what an idle store did, and why less is safe.

## Control

- [oracle](oracle.md): timestamps that a quorum confirms, with no lease.
- [the-oracles-tally](the-oracles-tally.md): how many commits the oracle can stamp, and why cache misses set that.
- [few-copysets](few-copysets.md): four copysets for a store, and what that costs a repair.
- [placement](placement.md): copysets, and scattering 150,000 ranges.
- [zones](zones.md): when zones count, when one is down, how far repair may fill a disk, and a planner that holds no lock.
- [load-moves-replicas](load-moves-replicas.md): two heats for each store, and a rule that comes to rest.
- [seeing-the-lag](seeing-the-lag.md): a histogram of each change, and three times by which a store stands out.
- [balance-amid-evacuations](balance-amid-evacuations.md): a wider margin, and a wait before a store that relapses is refilled.
- [control-disks](control-disks.md): who may vote after a restart with an empty or old disk.
- [collapses](collapses.md): how an oracle that was short of cores brought 400 stores down, and what cuts each link of that chain.
- [broken-links](broken-links.md): why repair goes by every node's word, when the oracle makes way, and how the link is named.

## From store to capture

- [stream](stream.md): one stream for each store, and a frontier of stores instead of ranges.
- [laggards](laggards.md): a watermark of fixed size, however far behind the store is.
- [catch-up](catch-up.md): finding what was missed without reading the whole range.
- [recent-changes](recent-changes.md): short catch-ups from memory, and why re-subscribing cannot feed itself.

## Capture

- [capture-intake](capture-intake.md): sorting at the seal, and a goal that was missed.
- [forgetting-in-capture](forgetting-in-capture.md): how collected values leave the log, and why a segment is copied.
- [capture-log](capture-log.md): the log is a cache, and every trouble is a gap.
- [replay-from-stores](replay-from-stores.md): reading a gap in slices of time.
- [long-replays](long-replays.md): a replay whose cost follows the changes, and not the data held.
- [replay-speed](replay-speed.md): how fast a reader catches up, and what a stalled one costs.
- [previous-values](previous-values.md): having the leader send each once for all feeds, and how that compares with lookups from capture.
- [stalls](stalls.md): a consumer that stops for 150 million changes.
- [key-order](key-order.md): sending a change on arrival, once, in bounded memory.
- [sharding](sharding.md): by hash or by span; both were built.
- [merging-shards](merging-shards.md): one checkpoint and one digest from several shards.
- [several-prefixes](several-prefixes.md): one feed of several prefixes, as a set of spans.
- [keeping-up](keeping-up.md): acknowledging in the background, and merging the checkpoints that have arrived.
- [fan-out](fan-out.md): a router and an index, so that narrow feeds cost what they deliver.
- [consumer-groups](consumer-groups.md): slots and epochs beside a hold, and the two bugs that the model found.
- [a-horizon-for-each-span](a-horizon-for-each-span.md): how a consumer holds only its own keys, and who must use the highest horizon or the lowest.
- [shared-streams](shared-streams.md): one copy of the changes for all readers of the same keys, and the crowd that starved the seals.
- [backlogs](backlogs.md): the roofline of a reader that the log no longer reaches.
- [new-consumers](new-consumers.md): what a feed does with a name that does not exist yet.
- [where-a-new-consumer-begins](where-a-new-consumer-begins.md): why an unknown name is refused, what `if_new` is for, and why `--from` takes a snapshot.

## Clients and sinks

- [client-resume](client-resume.md): handing out each change once, through failovers.
- [one-history](one-history.md): telling a restored cluster from one that lost its power, when their disks are the same.
- [two-histories](two-histories.md): why disks are ordered by their history and not by their counts, and what an operator can overrule.
- [sink-progress](sink-progress.md): where a sink keeps its place, and how a stale copy is fenced.
- [sink-status](sink-status.md): how a sink's last error outlives it, and why an hourly sink is not late.
- [typed-parquet](typed-parquet.md): typed files that keep the exact bytes, and what a new column does to old ones.
- [debezium-readers](debezium-readers.md): schemas, decimals and checkpoints that Flink and Kafka Connect can read.
- [billing](billing.md): where previous values and past states come from, and what a closed period vouches for.
- [describing-a-table](describing-a-table.md): patterns for keys, and why the flags that restated the tables file are gone.
- [parquet-readers](parquet-readers.md): why files are staged until they are committed, and what DuckDB's `state()` checks.
- [changing-tables](changing-tables.md): why a tables file may only grow, how a table is loaded in place, and where dead letters live.
- [a-table-amid-its-first-load](a-table-amid-its-first-load.md): why PostgreSQL's table has another name until it is whole.
- [a-field-that-vanishes](a-field-that-vanishes.md): what keeps a renamed field from being billed as nothing, and how a column gains a source.
- [what-a-closed-period-proves](what-a-closed-period-proves.md): how an edit of a closed period's typed columns is noticed.
- [sink-rates](sink-rates.md): how fast each sink is, and what limited it.
- [sink-model](sink-model.md): a model of an operator, run against every sink, and what it has found.
- [the-cluster-keeps-the-discards](the-cluster-keeps-the-discards.md): how a restored ledger repeats its discards, and why a close waits for the backup log.
- [sink-parts](sink-parts.md): the parts of a sink's core.
- [sink-limits](sink-limits.md): one rule for a destination's limits of size, time and rate.
- [opensearch-mapping](opensearch-mapping.md): the types of the fields of `value`, while the sink still guessed them.
- [opensearch-declared-types](opensearch-declared-types.md) and [opensearch-guards](opensearch-guards.md): why a query of a field without a type fails, and how.
- [opensearch-templates-and-aliases](opensearch-templates-and-aliases.md): obeying a template, moving aliases, and refusing what a field cannot hold.
- [opensearch-refusals-for-values](opensearch-refusals-for-values.md): overridden templates, names without room and times in values, and which wrong answers are limits.
- [opensearch-new-columns](opensearch-new-columns.md): an empty index that fails searches of a column until it is filled in.
- [what-readers-of-lakes-and-search-must-do](what-readers-of-lakes-and-search-must-do.md): the caveats that no sink can remove.
- [kafka-durability](kafka-durability.md): refusing topics that can lose records, and what syncing costs.
- [closing-a-period](closing-a-period.md): how a close avoided reading the whole table, and why it reads it again.
- [reloading-a-table](reloading-a-table.md): slices between the changes, and rules that change at one moment, so that a restored ledger bills the same.
- [closing-as-changes-arrive](closing-as-changes-arrive.md): lanes, seals and a pass in the background, and the verdicts that they share with a close that reads everything.
- [a-storm-of-orders](a-storm-of-orders.md): the random test that mixes a ledger's orders with restores, and what it lacks.
- [receipts-for-closed-periods](receipts-for-closed-periods.md): what the cluster keeps of each close, how it stays small, and why no period closes again unchecked.
- [one-record-for-a-sink](one-record-for-a-sink.md): a sink's definition and pause in control, and what the record has yet to replace.
- [iceberg-without-deletes](iceberg-without-deletes.md): tables that any engine can read, at the cost of a rewrite in each commit.
- [withholding](withholding.md): where fields are omitted or masked and rows filtered, and how billing is still audited.
- [kafka-avro](kafka-avro.md): the shape of Avro records, and what an envelope costs.
- [kafka-one-writer](kafka-one-writer.md): why each partition of a topic has one writer, and what becomes of the topics that had several.
- [kafka-column-types](kafka-column-types.md): a record of the columns by topic, and a new topic in place of two flags.
- [sharing-a-sinks-partitions](sharing-a-sinks-partitions.md): how the workers of a sink deal out its partitions.
- [standby-sinks](standby-sinks.md): how a second copy of a sink knows when to take over.
- [iceberg](iceberg.md): why a log and not the catalog decides a commit, how tables are compacted, and what a change costs.
- [iceberg-readers](iceberg-readers.md): why deletes are matched by a column of text, and how existing tables and their tags are rewritten.
- [parquet-unfinished-tables](parquet-unfinished-tables.md): how an engine that reads a table's directory is kept from a part of a load or an edit.
- [webhooks](webhooks.md): why a webhook's batches go through an outbox.
- [the-sinks-exceptions](the-sinks-exceptions.md): which caveats of the sinks could be narrowed, and why the others stay.
- [outliving-a-loss-of-ranges](outliving-a-loss-of-ranges.md): each place where a sink took the store for its destination.
- [reserving-a-webhooks-numbers](reserving-a-webhooks-numbers.md): a compare-and-set in place of comparing lengths.

## Stores that hold more than their memory

- [shared-scans](shared-scans.md): how partitions share one scan, and what limits a snapshot of twelve stores.
- [parked-reads](parked-reads.md): the loop never reads the disk, and Bloom filters as properties of blocks.
- [collection](collection.md): collection follows the garbage.
- [full-stores](full-stores.md): a full store's files.
- [followers-without-room](followers-without-room.md): what a nearly full follower stores, and how it catches up.
- [rolling-snapshots](rolling-snapshots.md): a snapshot from all stores at once, with a small position, and lanes for previous values.
- [moving-data](moving-data.md): when to repair, fewer moves, balance by bytes and free space, and ingestion.

## Operating

- [standby](standby.md): how a standby follows the log, and why the backup location decides who writes.
- [recovery](recovery.md): recovering ranges and control from lost quorums, and moving a control node.
- [restore-by-ingestion](restore-by-ingestion.md): how each replica ingests a backup's files outside Raft.
- [tls-and-roles](tls-and-roles.md): one port, one table of who may call what, and the cost of TLS.
- [hostile-clients](hostile-clients.md): what one client could do to a control or capture node, and what stops it.
- [stuck-nodes](stuck-nodes.md): a node whose disk or loop hangs plays dead.
- [hot-keys-in-status](hot-keys-in-status.md): when a key or a refusal is worth showing, and to whom.
- [web-page](web-page.md): a page that works when the cluster does not.
- [cluster-version](cluster-version.md): one number for all formats between nodes and on their disks.
- [one-rolling-upgrade](one-rolling-upgrade.md): why a cluster below version 3 must be stopped, and which checks for earlier builds stay.
- [parting](parting.md): how a store restarts while a peer is away, and the minutes a year that it saves.
- [permits-and-upgrades](permits-and-upgrades.md): why permits never expire, and what a rolling upgrade costs.
- [ready-through-hand-overs](ready-through-hand-overs.md): why several roll calls add up to `ready`.
- [copied-directories](copied-directories.md): birth times, a restored cluster's new id, and declared losses.
- [what-disasters-still-cost](what-disasters-still-cost.md): the exceptions that remain for restores and promotions, and why.
- [unnoticed-restores](unnoticed-restores.md): why two restores that could be noticed are not.
- [online-backup](online-backup.md): a backup's files, why the command drives the stores, and why a restore goes through Raft.
- [import-types](import-types.md): which types and nulls an import reads, which it refuses, and the imports that nobody recorded.
- [import](import.md): why an import checks the whole file first, and resumes without a file of progress.

## Measuring and testing

- [baseline](baseline.md): the first version that worked, with which later ones are compared.
- [load-generator](load-generator.md): open-loop load that is cheap.
- [honest-generator](honest-generator.md): the generator no longer shields the cluster from overload or hot keys.
- [lag-across-machines](lag-across-machines.md): lag between a writer and a consumer whose clocks differ.
- [comparison](comparison.md): comparing with etcd, PostgreSQL and Kafka without tilting the result.
- [failures](failures.md): locks, split storms and lost racks under the reference load, with the bad runs too.
- [scale](scale.md): what broke on 24 and 64 machines, and why we stopped there.
- [size](size.md): 36, 144 and 400 stores, why commits are slow there with idle cores, and why the tail is as long as it is.
- [the-join](the-join.md): how capture turns the log of decisions into a checkpoint, what that costs, and what it gains.
- [bridging-oracles](bridging-oracles.md): how capture goes on with the log across a change of oracle, with no wait for the slowest store.
- [reading-two-nodes](reading-two-nodes.md): how a reader takes each change from the first of two capture nodes, and when the second is worth its traffic.
- [simulation](simulation.md): the real cores under a seeded network, clock and disk.
- [chains-of-moves](chains-of-moves.md): random moves, power cuts and old disks, and which rules they notice the loss of.
- [hostile-writers](hostile-writers.md): checking promise 12, and a limit on time that a busy machine cannot break.
- [verify](verify.md): the runs under load and faults, and what they found.
- [checking-the-promises](checking-the-promises.md): every promise held to a record of what clients saw, and which ones broke.
- [checking-the-procedures](checking-the-procedures.md): upgrades, restores, switchovers, recoveries, the new sinks and shared scans, held to a record of what clients saw.
- [planted-bugs](planted-bugs.md): which test caught each planted bug.
- [past-runs](past-runs.md): the figures of older builds, with the full reports in [runs/](runs).
- [thirty-minutes](thirty-minutes.md): why two long runs on full stores failed, and what a build with cgo costs in memory.
- [fuzzing](fuzzing.md): every decoder, its fuzz test, and what was found.
- [a-verdict-that-depends-on-the-code](a-verdict-that-depends-on-the-code.md): why CI refused sound work, a yardstick for starved stores, no second tries, and a mended race detector.
- [races-and-planted-bugs](races-and-planted-bugs.md): the race detector, the planted bugs, fuzzing and fresh seeds, once more after the fixes.
- [hunts](hunts.md): what independent testers have found in each part, and their leads.
- [review-of-the-fault-model](review-of-the-fault-model.md): a model's review of what no program could detect, and of the tests that changed with it.
- [rare-test-failures](rare-test-failures.md): five ways to provoke them, two faults of the product, and what is left.
- [ids-after-a-disaster](ids-after-a-disaster.md): how backups and the log keep ids, and what is refused when some are lost.
- [what-a-new-cluster-knows](what-a-new-cluster-knows.md): what a switchover carries, and what a restore marks as unknown.
- [scheduling-tests](scheduling-tests.md): one queue for all tests, so that a verdict does not depend on what runs beside it.
- [test-tiers](test-tiers.md): the quick tier, the order of CI, and expected failures that name their symptom.
- [writing-each-thing-once](writing-each-thing-once.md): one route cache, hedger, frame parser, memory account and throttle, and why lines rose.
- [changes-up-to-ee6a5eae](changes-up-to-ee6a5eae.md): the changelog before the first release.
- [the-manual](the-manual.md): sorting the manual's facts by who needs them, and [the figures that left it](figures-at-the-rewrite.md).
- [known-issues](known-issues.md): the figures behind the known issues.
- [bugs/](bugs): each real bug, named for its symptom, with its cause, its fix and its test.

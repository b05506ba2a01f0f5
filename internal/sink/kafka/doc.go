// Package kafka copies the feed into Kafka, a topic for each table, exactly once
// for readers that use read_committed.
//
// One Kafka transaction holds whole transactions of the store, spread over the
// topics' partitions by key; a checkpoint for every partition; and the sink's
// progress, in a small compacted topic of its own. The transactional id fences
// a stale copy.
//
// # Durability
//
// The sink needs the rights Describe and DescribeConfigs on all of those topics. Hosted services hide __transaction_state,
// so with three brokers or more it does without that one, unless it sees that the topic has under three replicas. It does
// not trust a hidden topic. It reads the outcome of a transaction from the markers in its own topics: if the brokers forget
// one that had not committed, it sends that again, and if they tear or take back a commit, it exits and says what to load
// again. Kafka's sample server.properties gives that topic one replica. So on brokers of your own, grant those rights, and
// the sink prevents such a stop.
//
// # Partitions
//
// All records of one key are in one partition of the topic. A single sink picks that partition as Kafka's own producer
// would.
//
// A sink may have N partitions of its own, each of which goes at its own pace. Partition P of a table's topic is then
// written only by the sink's partition P mod N. So every partition of the topic has its changes in commit order, and a
// reader that goes by event time, such as a window in Flink, waits for a writer that is behind. Only the rows of a load and
// replayed dead letters are outside that order.
//
//   - The topic needs at least N partitions. The sink creates its topics so, even if --topic-partitions is lower, and
//     refuses a topic of yours that has fewer.
//   - A multiple of N spreads the keys evenly. A key's partition is then the XXH64 of the store's key, modulo the number of
//     partitions.
//   - A checkpoint names its writer, as in "partition":"1/2". The whole topic is complete up to the lowest of the N writers'
//     latest checkpoints.
//   - The checkpoints' keys are then rangefeed:checkpoint:I/N, and a key of the store that begins like that is refused.
//     Deleting that key settles its dead letter.
//   - Debezium's topics of checkpoints and of transactions are shared by all N writers, so do not put windows of event time
//     on them.
//
// # Debezium's envelope
//
//   - A row has key, the table's typed columns, and value. What is not text is in key_base64 or value_base64 instead.
//   - op is r for the snapshot, c, u or d. A tombstone follows each delete.
//   - The topic may be compacted. A tombstone's key is the envelope's with a space at its end: the same JSON in other bytes,
//     in the same partition. So compaction keeps the d envelope, which is all that Flink and Connect act on, however long
//     they were away. Compare keys as JSON, and not as bytes. A reader that does compare bytes is left with the d envelope
//     as the key's last value, never with a row, and must take that for the delete.
//   - A delete of a key that was absent is a tombstone alone, with its timestamp in the header rangefeed.commit_ts. An
//     envelope would make Flink subtract a row that it never added. After a recovery of ranges it has one, since the topic
//     may have that row.
//   - A delete is never refused, nor any change for the size of what it replaces. If the previous value is too large for the
//     topic, before has only the key and the columns, or failing that the key and the columns from it.
//   - NAME.transaction, after the sink, has each transaction's BEGIN, and its END with the count of envelopes in each table.
//     With N sinks, each reports its own part, under the id TIMESTAMP:I.
//   - The schema adds about 2 kB to a record, so batches are compressed with LZ4. --debezium-schemas=false sends the
//     payloads alone.
//   - While such a sink reads, the stores send each change's previous value to capture too. What that costs
//     (journal/previous-values.md).
//
// In detail:
//
//   - Column: text, json. Kafka Connect sees: string. Declare it in Flink as: STRING.
//   - Column: bigint, double, boolean. Kafka Connect sees: int64, double, boolean. Declare it in Flink as: BIGINT, DOUBLE,
//     BOOLEAN.
//   - Column: decimal(12,2). Kafka Connect sees: Decimal, exactly. It is a JSON number, as with decimal.format=numeric.
//     Declare it in Flink as: DECIMAL(12,2).
//   - Column: timestamp. Kafka Connect sees: Debezium's ZonedTimestamp. Declare it in Flink as: TIMESTAMP_LTZ(6).
//   - Column: date. Kafka Connect sees: Date. Declare it in Flink as: INT, the days since 1970.
//
// Each row has a hash in the header rangefeed.row_hash, and the progress has their sum. summed keeps the totals in one row
// with the job's own sum, so that they change together. Under steady writes the totals are null after each commit until both
// topics have been read, so give the sink an --interval that leaves time for that.
//
// # Checkpoints
//
// Debezium's readers fail on anything among the changes that is not one. So each topic's checkpoints are in
// TOPIC.checkpoints, written in the same Kafka transaction, with this payload:
//
//	{"type":"checkpoint","ts":"471534560876953600","time":"2027-01-01T00:00:00.025Z","count":2,"digest":"...","partition":"0/1",
//	 "topic_partitions":[{"partition":0,"offset":5012,"count":2,"digest":"..."},{"partition":1,"offset":4870,"count":0,"digest":"..."}]}
//
// A consumer whose position in each partition has reached its offset has every change at or below ts. The counts and digests
// cover the changes between the previous checkpoint's offsets and these. All tables get the same timestamps. A table's first
// checkpoint comes once no load of it is left, and counts the changes that came amid the load. In a compacted topic, a
// change may be gone once a later one of its key is there, so only a reader that has reached the latest checkpoint has the
// table as of its time, and the counts cannot be checked.
//
// # Avro
//
// Column, and avro type:
//
//   - text, json: string.
//
//   - bigint, double, boolean: long, double, boolean.
//
//   - decimal: decimal on bytes, which is exact.
//
//   - date: date.
//
//   - timestamp: timestamp-millis. A finer time is refused.
//
//   - Every column is optional, so adding one registers a version that is compatible in both directions.
//
//   - A schema is registered only with its first records, or at the end of its table's load, so a type can be corrected
//     until then. If the subject has an earlier schema, as when you load a topic again, the registry may refuse the new one.
//     Delete the subject as the error says. The sink deletes nothing there, since others may use it.
//
//   - A record has only its schema's id, so back the registry up. The sink reads the schemas of its records there as it
//     connects, and stops if one is lost or replaced. Before each commit with records, it reads its newest schema, which a
//     registry that has been replaced or set back lacks. It reads the others before their first records, and then in turn,
//     so it may take some seconds to notice that one alone has been deleted. That makes at most about 50 reads a second for
//     the whole sink, whose N partitions each commit at most every N × 25 ms. It waits out a registry's quota. It reads a
//     topic's earlier schemas only as it connects, and lets them go if the topic is compacted or deletes old records. So it
//     waits while the registry is down, and once it is running, for five minutes while the registry refuses it. For records
//     of an earlier release it can tell only that their subject is gone. Restore the registry with its ids, or delete the
//     table's topic and its checkpoints and start each partition with "--resend TABLE".
//
//   - A record's key is the store's own, so read it as a string or as bytes. In the envelope, a key or value that is not
//     text is in key_bytes or value_bytes.
//
//   - There are no tombstones. The delete of a key that was absent has no record, and no checkpoint counts it.
//
//   - The topics of checkpoints and transactions have JSON without schemas.
//
// # Columns
//
// Records that are in a topic cannot gain a column. So when one is added to the tables file, the sink's next start sends its
// table again, once and in place. In the feed's format each key gets another row. As an envelope it gets a u with snapshot
// true and no transaction, whose before is the row as it was last sent, without the new column. A reader's sums are then
// right for every column, old and new. "--resend TABLE" does the same on demand. A table that loses a column is sent again
// too, so that a reader with a key finds the column null in every row, and not in some. In an envelope the column stays as a
// null, in JSON and in Avro, so that a reader that upserts clears it in its own table. In the feed's format it leaves
// columns, so replace each row whole. To rename a column, add the new name and drop the old one.
//
// # Records that are refused
//
// The sink refuses a value that does not fit its column, and a record larger than the topic's max.message.bytes or
// segment.bytes, or than the brokers' socket.request.max.bytes if it may read their settings. The former is 1 MiB unless you
// raise it, and a value may have 4 MiB.
//
// A checkpoint vouches for a topic only if it has neither refused nor dead_letters. With --dead-letter, the first counts the
// table's changes since the last checkpoint that were set aside, and the second its letters that are outstanding. Both are
// for the whole topic, from that partition of the sink. The Flink job above gives no total while there are letters. A letter
// that a later change settles is never sent.
//
// A dead letter that is replayed comes after checkpoints above its timestamp. It has the header "rangefeed: replayed", and
// no checkpoint counts it. As an envelope it has no previous value and no transaction.
//
// # Topics
//
// The sink creates the topics that are missing, and makes them durable. If a service's policy refuses one, the sink passes
// on the broker's reason, and you can create that topic yourself. A table may not have one of the sink's other topics as its
// own, and Kafka takes a dot and an underscore for the same, so account_owner cannot stand beside account.
// NAME.progress.NAME.PARTITION is a small compacted topic that holds the checkpoint, and the transactional id is
// rangefeed.NAME.NAME.PARTITION, where NAME is the sink's. After a restart of the cluster, each partition takes the ids of
// those that have not committed since, once, so that none can still commit what a restore has lost. They only connect again.
// So every partition needs the rights to write and describe the ids of all, such as by the prefix rangefeed.NAME.NAME., and
// stops without them. If a broker is killed just then, it may forget that it has aborted such a commit, which is then stored
// after all. Every partition exits with 4, as if it had been stored before the restore, and the others' checkpoints do not
// pass it.
//
// A table's topic keeps its records for ever (retention.ms=-1), since the snapshot is the first thing that would expire, and
// with it every row that has not changed since. To bound its size, set cleanup.policy=compact, which keeps each key's last
// record. That of a deleted key is its delete, which as an envelope has the previous value. The sink leaves the settings of
// a topic that you made alone, and warns if they delete old records.
//
// A table's topic that has been deleted stops the sink, even if one of that name is there again, because its readers would
// take the later changes for the whole table. Delete TOPIC.checkpoints too, if there is one, since its offsets are the old
// topic's. Start each partition with "--resend TABLE", and the topic, which must be empty, gets a new snapshot. Then start
// its readers afresh. The transactions in NAME.transaction up to that snapshot count envelopes of the old topic. The topics
// of checkpoints and transactions expire as the broker says, and are created again if they are missing.
//
// So does a topic that has lost records, as after an unclean election or the restore of a broker's disk, or whose first
// records have been deleted although its settings keep them all. Delete it, and then do the same. If the progress topic has
// lost records, the same goes for each topic that has changes beyond it, which the sink would repeat. A topic of checkpoints
// or transactions that is beyond it, or that has lost records alone, is deleted and not sent again. To tell, the sink looks
// for its last record in each partition whenever it connects, and reads what the topic has gained since its last commit.
// After each change of a partition's leader it connects again, and sends its open transaction again. A broker can also
// restart without a change of leader, as in Kafka 3, so a running sink looks for those records before it commits if one of
// its connections has ended. Compaction keeps those records, unless they are tombstones. So do not write to the sink's keys
// from another producer: if compaction then removes its last record, the sink takes that for a loss.
//
// If the topics and the progress lose records together, a running sink stops at its own last commit, and one that is started
// later stops because the cluster knows of a later commit. The sink tells the cluster of each one before it ends the
// transaction, so it commits only while control answers. Brokers that lose only the end of the last transaction make an
// abort of it. That stops the sink too, unless it never heard of the success, or died before its next report. The topics are
// then right only for readers that start afresh. Stop the readers, run "rangefeed consumer delete NAME", or NAME.PARTITION
// for each partition that stops, and start the sink again.
//
// A cluster that has been restored, promoted by force or given a rebuilt control may not know of the sink's last commits. So
// the sink does not go on until you give it, once, the --topics-checked that it names. If the brokers were restored too, or
// have lost records, first stop the readers, and start them afresh afterwards. Topics that are shorter than the backup's log
// knew them are refused even so, as above.
//
// A topic belongs to one sink. A new sink refuses one that has another's records, since its snapshot could not say which of
// that one's keys had been deleted. The partitions of one sink share their topics. To tell, it needs the right to read them
// as well as to write. Of sinks that find a topic empty together, the first to append its name to TOPIC.owner gets it. That
// topic also has the types of the columns, so keep it when you delete the table's. If you make it yourself, let it keep its
// records, and do not compact it.
//
// Records without schemas are not compressed unless you give --compression, which roughly halves the rate to a single
// broker.
//
// # Topics of an earlier release
//
// The sink refuses two kinds of topic that an earlier release began, because Flink gets wrong answers from them:
//
// The topic, and goes wrong for:
//
//   - was written by a sink with several partitions, each of which wrote to every partition of the topic: Readers that go by
//     event time. They drop changes as late.
//   - has a time as Avro's timestamp-micros: Flink, if the job declares the column as a TIMESTAMP. It takes the number for
//     milliseconds.
//
// A sink that the first release began keeps both fields of a record's key, of which one is null. For its topics, Connect
// needs primary.key.fields=key.
//
// # Limits
//
//   - A sink that dies inside a Kafka transaction holds up readers until it is started again, or for --transaction-timeout
//     (5 minutes). The store's largest transaction must be sent within that time too, and --interval must be shorter.
//   - Adding partitions to a table's topic stops the sink, since keys would move and readers could end with their old rows.
//     For more partitions, delete the topic and load it again with --topic-partitions. So do partitions that were added
//     under an earlier release, for which the first start reads the first records of each.
//   - A broker that is killed amid the end of a transaction can leave it open in some partitions, which holds up their
//     readers. The sink looks for that after each commit and as it connects, and writes the missing markers itself. For that
//     alone it needs the right to alter the cluster, and without it stops until it is given that. If the brokers have
//     forgotten the outcome, the sink reads it from its progress and its other partitions. Only if the topics have lost
//     those records, or compacted them away, does it stop and name the partitions. Others may have committed it, so do not
//     abort it and go on: load new topics under a new name.
//   - The sink's progress, with its columns, its dead letters and some 35 bytes for each partition of a topic, is one record
//     of up to 512 KiB, which is some 7,000 columns. If that is too large, or the progress topic takes less, the sink stops
//     and says so.
//   - The topics of a sink's tables may have 4,096 partitions in all.
package kafka

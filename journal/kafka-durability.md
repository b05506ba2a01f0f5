# Refusing Kafka topics that can lose records

## The problem

By default Kafka acknowledges a record that is only in one broker's memory. The sink has many checks for records that were lost afterwards, and two cases got past all of them:
[a commit that is taken back before the sink has heard of it](bugs/the-brokers-took-back-a-commit.md), and [a loss under one leader epoch, with no record to look for](bugs/a-broker-lost-records-under-the-same-leader-epoch.md).
We had shown that no sink can notice these, and wrongly concluded that they had no fix. A sink can prevent them.

## Options

| Option | Why, or why not |
|---|---|
| A warning, or a note in `status` | The default would still give wrong answers |
| Check only the tables' topics | The first case needs only the loss of markers, and of the decision in `__transaction_state` |
| Alter the topics' settings unasked | `__transaction_state` serves every producer in the cluster, and a higher `min.insync.replicas` changes when a topic is available |
| **Refuse, and print the command** | Chosen. It costs a person with one broker one command |
| Always refuse if `__transaction_state` is hidden | That would shut out hosted services. We refuse only with under three brokers, where Kafka's default of three replicas cannot be in force, or if only the settings are hidden and the topic is seen to have fewer. The first version trusted even that |

The checks for lost records all stay. They still catch restored disks, and they are all that `--allow-lossy-topics` has.

## A hidden transaction log

With three brokers the sink did without a `__transaction_state` that it could not see, although that may have one replica. The brokers' settings and `DescribeLogDirs` need rights that such a sink lacks too,
and `FindCoordinator` shows only leaders. So we went through what a loss in that log alone can do. The sink's own topics keep their markers, so unlike the case above, each outcome can be seen.

| The coordinator forgets | Before | Now |
|---|---|---|
| That a transaction has begun | Its last state was the commit before, so the sink committed the half that hung, and then stopped | The topics decide. The half is aborted and sent again |
| A decision, after some of the markers | The sink took "Ongoing" for another copy's transaction, and counted its commit as whole. With `--until` it exited with 0 | The commit fails. The next connection finds the abort, and stops |
| An epoch that it gave out | A broker could take a new batch for a repeat, and acknowledge it without writing it | An acknowledgement at an offset that was taken fails the commit. `TestAnAcknowledgementAtATakenOffsetFailsTheCommit` gives the writer such answers, and no real broker has been made to |

**Test.** `TestKafkaSinkDoesNotTrustTheTransactionLog`.

## Creating topics

A hosted service may refuse a setting even if it has the default's value. So the sink asks for a dry run, which shows the defaults, and names only what they lack.
Small segments for the progress topic are only a preference, and are left out if they are refused. Endless retention is not left out, since the snapshot would then expire.
We tested this against a policy of our own on real brokers, and against no hosted service.

## Cost

A sink copied a backlog of 300,000 changes of 300 bytes into four partitions of one broker. The broker, the cluster and the sink shared four cores and one disk of a busy VM.
The two kinds of topic alternated, and each run's records were counted.

| Seconds for the whole run | Warming up | 1 | 2 | 3 |
|---|---|---|---|---|
| Kafka's defaults | 1.54 | 0.92 | 0.85 | 0.78 |
| `flush.messages=1` | 1.37 | 1.19 | 1.04 | 1.17 |

So the catch-up took some 40% longer. `__transaction_state` was not synced in either, and we did not measure a live sink's lag, or replicated topics.

**Tests.** `TestKafkaSinkUnderTheBrokersSettings` runs the printed commands with Kafka's own tool. It replaces two expected failures, which cut synced records off a broker's files, as only a disk that lies can do.

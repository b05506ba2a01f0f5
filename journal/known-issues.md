# The figures behind the known issues

[The README](../README.md#known-issues) says what a user would see of each open bug, and how to avoid it. This entry keeps what we measured and tried for those that were open at `f9a35a2`.
Each later one has its figures in its own file in [bugs/](bugs).

**Data that can be lost, and answers that can be wrong**

- **Without certificates, a writer can commit part of another's transaction before that one has locked all its keys,** by committing its primary. The victim is never told that it succeeded. [No store can prevent that](bugs/a-writer-tore-anothers-commit.md), so give each writer a certificate of its own.
- **Control's old disks go unnoticed until a store tells it of later ones,** if all of them are set back together, which is outside the fault model. Only a store can tell, and what it has saved trails control by some three seconds. So if the stores stopped that soon after the copy, what control acknowledged meanwhile, such as a new consumer, is [lost in silence](bugs/old-control-disks-outgrew-the-stores-memory.md). Otherwise the first store that comes stops those disks.
- **A client takes a restored copy for its cluster if the copy has a control node's address,** and writes there. So may a consumer, if the copy has a capture node's address and the consumer has no position from after the copy. To them that is a restart, so [no fix is possible](bugs/stores-answered-another-cluster.md). Give a copy other addresses for control and capture.

**Writers and readers that can be stopped or refused**

- **A writer that gives one start timestamp two primaries can crash TiKV's Go client in other processes.** That client [panics if two of its calls learn different outcomes](bugs/two-fates-of-one-start-crashed-the-go-client.md) for one start. Open it with our `client/kv`, which prevents that. No node stops, and nothing wrong is read. Stores can prevent it only by hiding fates from honest clients, which we tried and did not keep.
- **A writer that crowds the stores can have everybody's transactions shed.** It must keep 4,096 open on over a third of the stores, half of them under ten seconds old, and go on opening more there than all other writers together. That is a surge, and the oracle then [allows 1,000 timestamps a second](bugs/a-crowd-of-one-client-stopped-others.md). Each client is sure of half an equal share of those, but without certificates each connection counts as a client. The feed goes on.
- **A writer with thousands of connections can hold the checkpoint for over two seconds.** With 64 transactions open on each, [135,000 held it for 5.3 s](bugs/many-connections-open-too-many-transactions.md), and over 200,000 for 6.2 s. Since a partial fix, and with a core for each store, 119,000 have held it for 2.6 s. With certificates it needs as many names or hosts. Other hosts' small transactions go on.
- **A writer that stays, and passes for many, can keep a store full of young locks,** and so stop other writers to it. It needs eight hosts, or else [stops only those on its own](bugs/one-host-stopped-the-writers-of-all-others.md). It also needs 64 names, or 8 if it works through several leaders; in plaintext each connection is one. The feed goes on.
- **A writer that has gone keeps a store full for as long as its locks were granted,** since [a time to live is honoured](bugs/old-locks-kept-large-transactions-out.md), and TiKV's Java client asks for an hour. Large transactions that ask to live for over half a minute can be refused for that hour. Other large ones get in after a minute, unless the writer stayed to take their room too. Small ones are refused only if it passed for many, as above: for the hour if they ask for over half a minute, and otherwise for that half minute. The feed goes on.
- **A position from the middle of a loop of over 1,024 restarts can be refused.** Control forgets the shortest runs between them. If no disk was set back, resume without `history`.

**Promises of time and progress.** None of these has given a wrong answer.

- **A store that is lost for good while another of its range restarts is not replaced** after `--repair-after`. The range and the checkpoint wait until you run [`rangefeed store lost`](../docs/runbook.md#rangefeedstoreawaited). That is [the price of never trusting a disk that may be old](bugs/a-lost-store-was-not-replaced-while-another-restarted.md). The same goes for a store whose disk is replaced by a fresh copy of a peer's, which restarts that peer.
- **A range whose stores all went down together with control is not named,** since [control learns of ranges only from their stores](bugs/a-dead-range-lost-its-name.md). Heartbeats then give 0 for its `range` and `store`, and `status` and the page say that no store has reported it. So may the heartbeats of a feed of a few keys, if a store has over 256 ranges without a leader, or fewer with long keys. Bring back the stores that `status` shows as down.
- **A control node can take 12 s to stop while its peers are silent,** since [etcd waits for their answers](bugs/a-control-node-was-slow-to-stop.md). It serves nobody by then, and it is safe to kill it.
- **After an overload from TiKV's Go client, little or nothing may commit** until the clients exit, if their contexts have deadlines. [The cause is in that client](bugs/an-overload-outlasted-its-cause-in-the-client.md). Open it with our `client/kv`, or keep to about 500 open transactions for each of its cores, or cancel contexts rather than set deadlines.
- **After a stall of every store, TiKV's Go client can be slow to calm,** even without deadlines. Under a load near the peak it lost up to two fifths of its commits for over 24 s. `client/kv` made up its backlog in 15.
- **An overload can hold the checkpoint for over two seconds.** Since stores have bounded their open transactions, we have seen that only where they share cores. With three or four stores on one core, surges held it for 1.1 to 2.8 s, and up to 3.4 s just after a change of oracle. Since [a later fix](bugs/a-flood-on-one-range-held-the-checkpoint.md), three such surges and three floods on one range have stayed within 1.5 s, but a reader in the process of a starved flooding client has seen 2.7, and [later surges from TiKV's Go client](checking-the-promises.md#the-last-check) showed 2.2 to 4.7. With twelve on each, or the flood itself on their cores, it was [up to 4.5 s](bugs/nothing-bounded-the-open-transactions.md). With three on two cores, [floods of cheap requests](bugs/floods-of-calls-and-frames-starved-stores-and-capture.md) held it for up to 2.0 s, which leaves no margin. So did [2,048 readers of all keys](bugs/a-crowd-of-readers-held-the-checkpoint.md) on a capture node with one core. A reader in the very process in which TiKV's Go client has collapsed has gone without for 15 s, probably because it was starved too.
- **Near its peak, a cluster with skewed keys may not calm after a store's fault.** At 20,000 commits a second, the benchmark `skewed` [is slow to calm after a store's fault](past-runs.md#skewed-on-32-cores), or does not. In one whole run of `e01bc32` it took 44 s after a killed store, and did not calm in the 50 s after a wiped store or a lost rack. After the rack it committed nine tenths of its load, with a median commit of 1.6 s. The checkpoint was never more than 0.81 s old. After a lost rack, [the cause](bugs/skewed-keys-did-not-calm-near-the-peak.md) is that hot keys' losers use up the stores' room, and leaders go back slowly. One store at a time then has a queue, which keeps the oracle shedding for everybody. Four changes to the limits did not cure it. With the hottest key written 10 times a second in place of 100, it calmed in 4 s. [On four cores](past-runs.md#skewed-on-four-cores), at up to two thirds of the peak, it calmed within 17 s of each fault. Near the peak it took up to 29 s, and did not calm in the 50 s after dead clients' locks.
- **Thousands of consumers that keep coming can stop a reader of a capture node with one core.** With 4,000, a reader over gRPC [went 8 to 10 s without a checkpoint](bugs/a-crowd-of-readers-held-the-checkpoint.md), until they left. Give the node more cores, and consumers certificates, which limit each one's connections.
- **On crowded cores the largest transactions hold the checkpoint too long:** with a quarter of a core for each store it is [1.9 to 2.8 s](bugs/a-large-commit-wasted-a-starved-stores-time.md), where 3 are allowed. It was up to 4.2 s beside 500 small commits a second, and 4.7 s in [a later check](checking-the-promises.md#what-broke). Readers of whole feeds have waited 4.4 and 5.9 s with sixteen nodes on six and eight cores. Before the last fixes, ten of them waited for 15 s on two cores, so `make test` leaves that writer out. Also before those, with six nodes on four cores, the commit of all 239 MB in an attacked store held it [for 5.7 s](bugs/old-locks-kept-large-transactions-out.md), where 4.4 are allowed. Give each store a core, or lower `--max-txn-size`.
- **A store whose reserve of locks is used up may not honour a primary's long time to live,** if a secondary got into that reserve by asking for under half a minute, and has outlived that. It takes 32,768 such locks or 32 MiB of them, and [the store's only other choice](bugs/a-store-evicted-before-it-had-to.md) is to refuse writers for an hour. An earlier secondary can count as such if its replica has since been moved or restarted. The abort is clean, and no stock client asks for such times.
- **A reader with `order=key` can still stop while a range has no quorum.** Our clients wait for the checkpoint once they have 16 million changes above it to remember, or 2 million in Python; both figures can be raised. [They need those](bugs/a-dead-range-stopped-feeds-that-should-go-on.md) to hand out each change once. A feed also waits for the range if a [timeline](../internal/control/doc.go) begins meanwhile, since that may have been a restore, and if the stuck ranges [cut its keys into over 1,024 spans](bugs/key-order-stopped-at-a-gap-or-a-megabyte.md).
- **Scans of collected garbage can keep a store's other scans waiting,** and its reads of over 64 keys. It takes 32 at once, on four connections. Other long scans give up their turn, but the engine [crosses garbage in one move](bugs/long-scans-starved-the-loop.md), which has taken up to 2 s. Reads of fewer keys, writes and the checkpoint go on.
- **A capture node whose budgets are too small for a transaction keeps its readers waiting,** since it [serves each from the stores](bugs/a-cramped-capture-node-keeps-its-readers-waiting.md): with `--disk 8MiB` on two or three cores, 4 to 7 s for a value of 4 MiB, and over 45 s for 100 MB. Only half of the disk is for changes that wait, so 128 MiB can be too little for those too. The defaults are far larger.

**Tests that need their cores.** The row "our own client recovers" in [`internal/lab/surge`](../internal/lab/surge/surge_test.go) has no mark, and [measures its cores first](bugs/a-test-of-recovery-offered-more-than-the-stores-carried.md). It can fail if other work then takes most of the seven. Its ordinary load is then [an overload that never ends](bugs/an-overload-outlasted-its-cause-in-the-client.md), in which nothing may commit. `make test-integration` runs it alone. `TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon` has none either, and judges real time too. With three busy processes on each core it has [reached 1.5 s](bugs/a-new-leaders-pushes-waited-for-ticks.md) of the 2 that are allowed, so it runs alone too.

**Not measured.** A replay of a gap that lies hours back has not been measured at Harborline's size. On four stores of 8 GB, [one run](past-runs.md#an-old-gap) read it at 13 times the live rate.

## More on promise 12's time

The guarantees used to give these too.

- Before stores bounded their open transactions, lag reached 25 s on twelve small VMs under a surge from TiKV's Go client. That run has not been repeated.
- With the oracle paused every 10 s during an overload, and three or four stores on one core, the checkpoint was 2.0 to 3.4 s old.
- With sixteen nodes on four to eight cores, and before the last fixes, the largest transactions kept readers of whole feeds waiting for up to 37 s.
- At `70204f1`, on six busy cores and beside 1,000 commits a second, eight transactions of 10 MB held the checkpoint for 1.3 and 2.1 s through a move.

## Two entries that were no bugs of ours

The README listed both as wrong answers. We looked for a fix of each, and moved them to [the faults outside the model](../docs/guarantees.md#outside-the-model) for these reasons.

### An Avro sink notices a replaced registry late

[Each commit reads the schema with the highest id](bugs/an-avro-sink-used-up-the-registrys-quota.md), so an empty registry or an old copy stops the sink before it commits again. Two cases are noticed only in turn, some seconds later: one schema is deleted alone, or another registry has the very same schema under that id.

Noticing sooner would change no reader's answer from wrong to right:

1. A reader looks an id up in the registry when it reads. The sink takes no part in that. From the moment of the replacement the topic's old records are misread, whether the sink runs or not.
2. The records that are committed meanwhile have the ids of the true registry. An id that is new to a connection is used only after all its other schemas have been read back, so no topic mixes two registries' ids. Restoring the registry thus makes the late records right together with the old ones, and the other remedy, a new topic, discards both.
3. No look can be atomic with Kafka's commit, so some window would remain in any design.

Reading every schema before each commit would shrink that window, at the price of a commit every 1.6 s for 32 busy tables, and every 13 s with 8 partitions. By the first two points it would buy only an earlier error. The fault is a system that loses what it had acknowledged, like brokers that lose records.

### A writer commits part of a stock client's transaction

It must send a commit that has the victim's start timestamp and primary, which it can learn only from the victim's locks. No client does that: one that meets a lock asks for the primary's fate, and commits only secondaries of a committed primary. So no crash, pause or partition leads to it, only a program that is written to pose as another.

[No store can tell](bugs/a-writer-tore-anothers-commit.md#an-impostor-committed-the-primary) that request from the owner's own commit on a new connection, since the bytes are the same and the protocol echoes no secret. Refusing stock clients that have no certificate would not help those that share one, and an impostor in plaintext can send Raft's messages anyway. That is missing authentication, and certificates are its cure.

// Package store is the store role: the shell that gives a [replica.Host] its
// disk, sockets, clock and goroutines.
//
// A write comes in through tikv, is evaluated by txn, replicated by replica and
// written by mvcc to the engine. The resolver then works out watermarks, and the
// publisher streams changes and watermarks to capture.
//
// A process usually runs one store for life. If its disk proves to be empty, old
// or damaged, it sets the data aside and runs a new store, under a new id.
//
// # Storage
//
//   - One log for all ranges. The Raft entries of all ranges in a turn are one record of a shared log, so one sync serves
//     them all. Locks live in memory, and are saved only if they outlast a few seconds. See journal/raft-log.md.
//   - Pebble has no log of its own. The shared log (wal) takes the store's other writes too. Pebble is written in the
//     background, and a start replays what it had not flushed. So the loop waits for no sync, flush or ingestion unless 64
//     MiB are queued. See journal/log-files.md.
//   - Large values are kept apart from their keys. That goes for values of 512 bytes and more until it has made 4,096 files,
//     and then for those of 16 KiB and more. See journal/full-stores.md.
//   - The loop never reads the disk. An insert, or a request that may have met a conflict, waits while a bounded pool reads
//     its keys, and is then evaluated again. Versions that are applied meanwhile are added to what was read. Each block of a
//     table has a Bloom filter of its keys. See journal/parked-reads.md.
//   - Each replica collects its own garbage, below the horizon that control has published, and looks only at the keys that
//     have changed since it last did. A large range is collected once a third of it has been written, once its writes have
//     stopped, or after one more --gc-ttl (at least 30 minutes). Ranges that have shrunk by a third are then compacted. The
//     store refuses reads below the horizon, and new locks that start at or below it. See journal/collection.md.
//   - A full or failing disk ends the process with a message. If the disk or the loop hangs for 10 s, the node acts as if it
//     were down until that ends. That holds for all roles. See journal/stuck-nodes.md.
//
// # Replication
//
//   - Raft is never ticked. Stores probe each other instead. A follower campaigns when its leader's store has been silent
//     for 200 to 500 ms, and the steadier that store has been, the sooner. Once several of its elections have turned out to
//     be for mere stalls, a store waits a second, until such stalls become rare again. It waits for up to 3 s when all its
//     peers answer slowly.
//   - One heartbeat confirms all leaders. A follower promises its support to a leader once for each term. After that, one
//     heartbeat response from each peer store confirms every range, for watermarks and for reads. See journal/support.md.
//   - A peer that seems dead is sent nothing. When it is back, it hears at once who leads, and gets what it missed a few
//     ranges at a time. See journal/failover.md.
//   - Control deals with slow stores, from their peers' reports. There are two exceptions, which no order of control's could
//     help. A store that alone cannot reach control hands over its leaders unasked, and one whose answers are a second late
//     is replaced like a dead one. See journal/slow-stores.md.
//   - Splits keep their leader and their subscriptions. Merges are a two-phase commit between neighbours on the same stores.
//     See journal/split-and-merge.md.
//   - A follower that its leader's log no longer reaches is sent only the locks and the newer versions, if that is known to
//     be enough. See journal/catching-up-by-versions.md.
//   - Moves add learners, stream each a snapshot, and swap them for the old voters by joint consensus, so a range never
//     depends on one rack (journal/bugs/a-move-made-one-rack-indispensable.md). Before that ends, control records how far
//     the old voters' disks have come, so that none can forget the move
//     (journal/bugs/an-old-disk-and-a-witness-that-had-left.md).
//   - A restarted replica waits for its recovery peers, since its disk may be old. It then votes as if its log were as long
//     as theirs. See journal/bugs/an-old-disk-voted.md.
//   - A store counts its synced writes. It shows the count on every frame, and reports it to control twice a second. One
//     that is found to be behind, empty or damaged sets its data aside and joins as a new store.
//   - Every call and frame names its cluster, as does TiKV's Go client, since addresses get reused. They also name the
//     timeline, as all of TiKV's clients do, which tells a disk's snapshot from its original. Directories that were copied
//     file by file are noticed.
//
// # A restart while another store is away
//
// A store that starts might have an old disk, so it asks the other two stores of each range what it may have forgotten. It
// need not ask a peer from which it had parted, which means that it had stopped listening to that peer, synced its disk, and
// had control record that. Stores part from a peer within about two seconds of its crash, or four of its falling silent. A
// store that is stopped with SIGTERM parts from all of its peers. journal/parting.md has the design.
//
// So when a peer of a dead store crashes, the ranges that they share stop only until that peer has started again. They still
// wait for the absent store in these cases:
//
//   - Both fail within those seconds, or the second fails before it has caught up from an earlier restart.
//   - All control nodes have been down together since the store last ran, as when the power fails and one store or rack
//     stays away afterwards.
//   - Over a third of the stores that hold replicas were down, or control had no quorum, so that nobody could part.
//   - The absent store is cut off only from the one that restarts, and control still hears it. If the third store hears it
//     too, the range goes on.
//
// Each wait lasts until the absent store returns, or an operator gives it up.
//
// # Transactions
//
//   - Old locks are pushed. Once a lock is two and a half times as old as locks usually get, the store finishes its
//     transaction, rolls it back if its client is dead, or raises its min_commit_ts to just behind the fence. That age lies
//     between 60 and 750 ms, and the upper bound falls as far as 500 ms while pushes are slow or the store is overloaded.
//     Pushes are rate-limited (journal/pacing-pushes.md), and after a failure also go by way of a third store.
//   - A push is cheap. It takes no latch, waits in no queue and writes nothing, because every new leader assumes the most
//     that its predecessor could have promised. A commit that comes after a push must fetch a new timestamp, and is given up
//     to a second for that, or 600 ms in an overload. See journal/pushing.md.
//   - Locks have owners, so that one writer cannot commit part of another's transaction. A marker beside each commit of a
//     primary names its owner. See journal/bugs/a-writer-tore-anothers-commit.md.
//   - A read waits for the prewrites in flight that could commit at or below it, so no writer can change what it has seen.
//     See journal/bugs/a-liar-changed-what-others-had-read.md.
//   - A request waits in the store for the one latch or young lock in its way. The losers of a hot key are answered at a
//     steady pace, and their rollbacks mostly write nothing. See journal/hot-keys.md.
//
// # Overload
//
//   - Ending transactions comes before beginning them. Each turn has a budget of work. New transactions wait while more
//     entries are in flight than can commit in 150 ms, or in 300 for sequenced commits, whose small parts take an eighth of
//     the room. A request counts as ending a transaction only if it names one of its locks. See journal/room-for-parts.md.
//   - Writers hold back what would only stand in a queue. Each keeps a window of open transactions, and sends nothing that
//     is shed. See journal/the-writers-window.md.
//   - The oracle decides what to shed. Stores tell it how long that wait is, and whether most writers are at their limit of
//     open transactions. In an overload it marks the start timestamps of the transactions to be refused, so all stores
//     refuse the same ones. See journal/shedding.md.
//   - Requests and replies are charged in bytes to their connection and to the store. A request that does not fit gets
//     ServerIsBusy, at least half a second late. A read waits for room for its reply, and a client that stops reading is cut
//     off. The limits, and why (journal/client-memory.md).
//
// # Saving CPU
//
//   - Waking a thread costs more than handling a frame. So a busy loop pauses between turns, keeps one thread, and reads and
//     writes small frames itself, without ever waiting for a socket. Each connection's goroutine takes over for large frames
//     and slow peers. See journal/store-cpu.md.
//   - Our writers' connections are read and written in the same way, so a commit wakes no thread in a store that has time to
//     rest. See journal/the-plain-commit-call.md.
//   - A replica's state is seldom in the CPU's cache, so the loop touches it as rarely as it can. A leader tells Raft of
//     acknowledgements only when they can commit an entry, and a busy store's followers apply their entries in batches,
//     about every 100 ms. See journal/peak.md.
//   - An idle cluster is quiet. The oracle sends a fence to all stores at once, which is a beat. A busy cluster of up to 400
//     stores gets one every 5 to 50 ms, by its size, and a larger or lightly loaded one gets fewer. An idle one gets one
//     every 250 ms, and at once when a client takes a timestamp. For each beat a store sends each peer one frame, and may
//     then sleep until the next. A store that gets no beats asks any control node for fences of its own. See
//     journal/quiet-cluster.md.
//   - A lightly loaded store of a large cluster runs on one core, which wakes fewer threads. That applies from 200 stores
//     up, to a store that uses under 0.3 cores and reads no disk. It takes its other cores back within 250 ms of needing
//     them. See journal/thrifty-stores.md.
//   - Cadence. In a cluster of 50 stores or more, a store with steady traffic takes one turn every 3 to 6 ms, by the
//     cluster's size. Its peers' frames then share their turns and syncs. That adds up to about 30 ms to a commit. See
//     journal/fewer-turns.md.
//
// # Memory
//
// Besides its caches, a store needs about 200 MiB, 10 KiB for each replica, twice ten seconds of its changes up to 128 MiB,
// up to 400 MiB more while a peer is away, and 128 to 256 MiB while it sends snapshots of busy ranges.
//
// --memory is what the store's process stays within under ordinary load, and must be at least 512 MiB. The default is 1 GiB
// plus a hundredth of the data that the store finds when it starts, but at most half of the memory of its machine or
// container. So a store that has grown a lot gets larger caches at its next restart, and one that is about to be loaded is
// best given the flag. The block cache gets 128 MiB of the first GiB, and half of the rest. The store keeps one file open
// for each 128 KiB, up to a quarter of its limit on open files. The operating system's page cache comes on top of --memory.
//
// # A disk that fills
//
// The reserve is a tenth of the disk, up to 1 GiB.
//
// Free space, and what happens:
//
//   - Under twice the reserve: The store is given no new replica.
//   - Only the reserve: It hands over its leaders, and stays behind in a range that takes new values without it, so status
//     is then not ready. A range refuses new values, with a retryable error, unless its leader and a quorum of its stores
//     are up and have more room than that. Beside a full store, the leader needs twice its reserve. Reads, deletes and
//     garbage collection go on. The store stays full until it has a quarter more than its reserve.
//   - Three fifths of the reserve: It takes no deletes either, in the ranges that can do without it. If that is so of its
//     leader, or leaves it no quorum with more, a range refuses deletes too, since they take room until they are collected.
//     Wait for --gc-ttl or collect as above, and then delete more. Transactions that hold locks can still end.
//   - None, as when others fill its disk: It stops. Start it again on the same disk, since it has set room aside for that.
//   - None, a second time: It waits until you free some space or some range needs it. If its replicas are replaced first, it
//     deletes its data and rejoins empty, unless that may be a last copy. It may wait the first time too, if something else
//     has filled the disk all at once.
//
// A store that is behind catches up by itself, once it has room. Deletes give it room as soon as they are collected, since
// it takes a new copy of any range that has shrunk. It must hold that beside the old one, and takes as many at once as fit.
// If not even one fits, its log says "put off a copy of a range", and control splits that range until a part does. That
// needs the range's other two stores.
//
// # Damage
//
// A store that finds a table which it cannot read exits, and leaves the file data/DAMAGED.
//
// Usually the store then retires its data and rejoins. It does so only if every range has a quorum without it and a leader
// with sound tables, or if it cannot start at all. To establish that, every other store reads all of its tables once, at
// half the speed of its disk, which takes a while on large disks. One that finds damage leaves the same file and goes on
// serving, and control moves its leaders away.
//
// If some range would have no sound leader, the store's log says that it keeps the data. It serves what it can still read,
// until every range has three replicas and a sound leader.
//
// A read that merely fails is not damage: the store exits, and leaves no mark. If the file system reports a corrupt inode, a
// table, manifest or log counts as damaged. For a file that only names the node or its cluster, the node exits and asks for
// fsck instead, and retired data with such a file cannot be deleted until then.
//
// # Retired data
//
// Whose, and deleted:
//
//   - A store's: Once every range of the cluster has three replicas on stores that are up, and has had a quorum since.
//   - A control node's: Once it has caught up, and for a minute all control nodes have served, and every range has had three
//     replicas and been resolved.
//   - A capture node's log from before a recovery of ranges: Never. It does not count towards --disk, and it keeps values
//     that have since been deleted, so delete it or move it elsewhere.
//   - Another cluster's, one too damaged to tell (cluster-0-), or that of a store which has not served since the cluster's
//     latest recovery or restore, and so may have commits that were given up: Never. Delete it by hand.
//
// A store checks its files before it writes to them, and deletes no table of damaged data. It exits if the name of the file
// data/CLUSTER-ID shows that the data is another cluster's.
//
// # Copied directories
//
// Control nodes and stores keep a small file, rangefeed.birth, that holds its own birth time. No program can give that time
// to a copy. A node that finds another birth time marks its directory with the empty file rangefeed.copied, and removes that
// once the directory counts as an original again.
//
// What happened to the directory, and it counts as:
//
//   - tar, cp, rsync, "docker cp", or mv to another file system, even over the existing files: A copy.
//   - mv within a file system, chown, chmod, a remount, a reboot, a container's restart, or its disk attached to another
//     machine: The original.
//   - A snapshot of a disk, volume or file system, or dd: The original, although it is a copy.
//   - Any copy from a file system without birth times, of which the node warns as it starts: The original, although it is a
//     copy.
//   - Any copy of a directory that was last used by a release without a cluster version: The original, although it is a
//     copy.
package store

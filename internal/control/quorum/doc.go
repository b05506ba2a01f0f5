// Package quorum keeps control's few durable records in an etcd that is embedded
// in each control node, and private to them.
//
// # Promises
//
//   - A cluster is founded only when every node is empty.
//   - A node whose disk is empty, damaged, or older than a peer has seen it, never starts
//     etcd on that disk. It rejoins as a new member, which takes a quorum of the
//     others. Without one it waits, and Err says why.
//   - Any other node that starts may still have an old disk. So it starts etcd only once the
//     others have changed leader and committed without it, or once all have answered, none
//     knows a leader, and one of them waits with a worse log. The node with the worst log
//     is thus kept out of the election, which cannot be won without the best. Either
//     way, the node never votes or leads in a term that it may have forgotten.
//   - Only the process that now answers at a peer address gets leave to start etcd as that peer. Its
//     old member is removed only if a majority of the nodes has just answered as members without it.
//
// # Lost and old disks
//
// Restart a node with the same command line, whatever became of its directory.
//
// If its directory is, and the control node:
//
//   - Empty, like all the others': Founds the cluster, once all have answered.
//   - Empty, damaged, or older than a peer has seen it: Sets its data aside, and joins etcd as a new, empty member. That
//     takes both of the others.
//   - Intact as far as its peers know, and they have a leader: Asks them to change etcd's leader and commit without it, so
//     that nothing depends on what it may have forgotten. It then resumes. The oracle stays where it is.
//   - The same, and they have no leader: Waits until both answer. Of the nodes that are starting, the one with the oldest
//     log stays out until the other two have a leader, in a term that none of the three has seen.
//   - From another history than its peers', as from before a restore: Never runs etcd with them on that data. It rejoins
//     empty if their history is the later one, and otherwise waits and keeps its data.
//   - Another cluster's or a peer's, or founded with other --peers: Exits, and says so.
//
// Its peers help it only if they find it at its peer address, on a new connection. They remove its old member of etcd only
// if both have just answered as members. So a copy, a machine that has been replaced, a wrong --peer-advertise or a late
// request changes nothing. Such a node waits, and says that another process has its address.
//
// No node can tell that its own disk is the latest. So a node that starts needs both of the others, and no timer ends that
// wait. One bad disk, of any age, then loses nothing. One failure, a rolling restart and a power cut from which all three
// return within an hour need no operator. But while one node is down, a restart of another stops control until the first is
// back, or an empty one stands in for it. See journal/control-disks.md.
//
// To notice an old disk, each node raises a counter on its disk twice a second, and its peers remember that counter on
// theirs. With most of the disks empty or behind, the nodes answer 503 with that reason until the latest disks are back.
//
// # Damage
//
// A control node checks its data as it starts:
//
//   - It reads the whole database, and verifies the checksums of the records, etcd's log and member.json.
//   - It checks the log against the database, and for a gap below a committed entry, before etcd opens either.
//   - A missing write passes every checksum, so it also counts each record's writes, and looks for the last ones in the log.
//   - It serves only once a peer has shown the same records at the same revision.
//
// The node counts as damaged if it fails a check, differs from both others, has a peer's folder etcd/, or has had etcd crash
// in two runs in a row (crash.txt has the last report). It moves nothing aside until the other two have a quorum, and until
// then a restart tries the data again. A lone node that fails a check serves nothing, says why, and leaves its files in
// place. A read, write or sync that the system refuses is not damage, and makes the node exit.
//
// A node that receives a copy of the leader's database checks it before use. The leader checks its own if a peer has not
// come to serve within six seconds.
//
// # When all of control's disks are old
//
// If all of control's disks are set back together, or that of a lone node is, no peer can tell. The stores are then the last
// defence. Each remembers, inside its data too, the cluster's id and the highest revision, timestamp and horizon that it has
// heard from control.
//
// A store that remembers more than control may itself be the stray one, left over from a history that you gave up in a
// restore. So the two histories are compared. The later history is the one in which all ranges were working most recently,
// as its settled timestamp shows. Control's old disks gain nothing in that comparison by running without the stores.
//
// A store shows, and control:
//
//   - A later revision or horizon than control knows: Stops serving, until it has its latest disks or is restored or
//     rebuilt. If control's history is the later one, it only refuses the store.
//   - A timeline that control lacks, or a higher mark than the one with which control ended that timeline: Refuses the
//     store, however long control has run. It also stops, if the store's history is at least as late and no range has worked
//     in control's current timeline. If control's clocks are behind the store's settled timestamp, it may only refuse the
//     store.
//   - Only a later timestamp, which may come from old disks that were started by mistake: Records it, unless it is from
//     another history, and hands out no timestamp until the oracle has passed it.
//   - Nothing later: Begins a new timeline, as in any cold start.
//
// The same rules apply once the latest disks are back. They refuse a store that has joined the old disks, and if all ranges
// have worked with the old disks since, that store stops them instead. The rules are also why copies of a running cluster
// start only if control's are taken last, and soon after the stores'.
//
// # A store's disk
//
// A store shows its count of synced writes when it starts. It sets its data aside and joins under a new id in either of
// these cases:
//
//   - The count is below what control has heard, or has recorded, as it does once a second.
//   - The disk is from before a later start of that store which took part in a range, or answered as a recovery peer.
//     Control records such a start beforehand.
//
// A store that finds its directory empty simply joins under a new id. Either way, the old id's replicas are replaced at
// once. Its latest disk may still return until no range needs it. The id is then forgotten and takes no room, so disks can
// be replaced without end.
//
// If a copy of a running store's disk joins elsewhere, the original joins again, and whichever is behind sets its data
// aside. One that loses its id more than once waits first, for 2 s to a minute.
//
// The roster holds about 11,000 stores at a time, or 2,300 with the longest addresses and racks. A store that has left for
// good, and whose address no other has taken, keeps its place until "rangefeed store remove".
package quorum

// Package rebuild works out control's records from what the stores' directories say, once control's own disks are lost.
//
// The rebuilt cluster has a new id, and the old one is its parent. So a control node or a client
// of the old cluster, if one is still running, is refused by every store that has joined the new one.
//
// The package does no I/O.
//
// # The rebuilt records
//
// Each store saves the cluster's timelines, its losses and its list of stores whenever those change. A store that waits to
// join offers them to a control that is empty and has --recover. Control checks that the directories are of one history and
// one moment, and makes its records from them (control/rebuild):
//
// Record, and after the rebuild:
//
//   - The cluster's id: A new one, whose parent is the old one. A store that has joined it refuses the old control and its
//     clients.
//   - Timestamps: Above all that any store has heard, and above the clocks of half of the stores. Control refuses to go on
//     if its own clocks are far from those.
//   - Range ids: Above 64 times the milliseconds since 1970, which no earlier control can have reached.
//   - Store ids: As they were. The missing stores are written off.
//   - Timelines and losses: The last 64 timelines, so that positions can be checked as usual, and the losses with one more.
//   - The horizon: The highest that any store has heard. The consumer recovered-consumers holds it there.
//   - The log of decisions: Switched off. It has the stamps that the capture nodes have offered, until their transactions
//     have ended.
//   - Consumers, sinks' reports and permits: Lost.
//
// If the stores lost power together with control, a position from their last two seconds may be refused with
// history_diverged. Its consumer must then reload.
//
// # A control node's new address
//
// "control replace" records the change of address in etcd. Each of the other nodes saves it in member.json, and then takes
// the new address for its peer's (control/quorum/seats.go). The new node rejoins as any node with an empty disk does, and
// only that step changes etcd's members. A node accepts its cluster's earlier lists as --peers, so a restart with an old
// command line does no harm. The old node exits if it ever starts again.
//
// If another control node restarts before it has saved the change, it waits for the old address, and the cluster stops.
// Start a node with an empty directory at that address. If you cannot, rebuild control.
package rebuild

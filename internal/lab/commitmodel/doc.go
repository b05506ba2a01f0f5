// Package commitmodel checks the sequenced commit protocol by visiting every state of small cases.
//
// The model is the specification of packages sequence and store/parts, and internal/lab/mutants undoes its rules in them.
// journal/sequenced-commits.md explains the protocol and what the model leaves out.
//
// A [World] bounds one case: a sequenced transaction of up to three parts, the faults that it meets,
// and what other clients do to its keys. [Check] searches a world with every [Rule] in force.
// [CheckWithout] leaves one rule out, and returns the steps that then break a [Promise].
//
// Three coarser models stand beside that one. sharing.go has blind transactions that share keys, copies.go
// the log of decisions on control's disks, and guards.go two-phase locks beside a capture node that joins that log.
//
// # Assumptions
//
//   - Raft is correct. Each range has two stores that may lead it, and one entry in flight at most.
//   - A deposed leader never finds out. It goes on voting, asking, answering and announcing
//     watermarks, but none of its new entries is replicated.
//   - A replaced oracle goes on serving its sessions, but cannot have a new round confirmed.
//   - After every step, watermarks and reads go as far as the rules allow, which is the worst case.
//
// The package has no goroutines, clock or I/O, and shares no code with the product.
package commitmodel

# A restarted store forgot its size

**Found by** a tester who read Pebble's later commits.

**Symptom.** After a restart, a store's size left out all values of 512 bytes or more. Once some were collected it reported almost 2^64 bytes, and control repaired no range onto it. `status` gave no reason.

**Cause.** Pebble 2.1.7 counts its local files of values from zero at each start, and later takes the older ones off.

**Fix.** The engine takes Pebble's other count of those files, which is right. Control takes a size that has wrapped round for unknown, since stores of the earlier release still send one. `status` has a line `repair BLOCKED`, with what is wrong with each store that could take the range.

**Pebble's other faults.** 2.1.7 was the newest version that the module proxy served, and it refused the branches. A patched copy would need a `replace`, which breaks `go install`. So the engine steps round what it can.

| Fault | Here |
|---|---|
| A nil pointer if the last write of a file of values fails (Pebble's commit 20bfd248d) | That write, of at most 4 KiB, is never refused for lack of room |
| A manifest's marker can become durable before the manifest (6b446e3ff) | The directory is synced before a marker is made |
| Pooled iterators are cleared without write barriers (090b1db6a) | Open. It cannot be reached from outside, and has not been seen |
| On XFS each periodic sync of a table blocks (572cdb1ef) | Left. It costs compactions time, and was not measured |

Remove the three workarounds when Pebble is upgraded. Their tests stay.

**Tests.** `internal/store/engine/library_test.go`, `TestASizeThatHasWrappedRoundCountsAsUnknown` and `TestARepairThatCannotBeginSaysWhy`.

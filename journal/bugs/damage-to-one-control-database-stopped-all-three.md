# Damage to one control node's database could stop all three for ever

**Symptom.** Found by reading, and then shown by tests. In three cases, one damaged node stayed a member and kept a second from committing. The third had restarted, and waited for the other two to commit without it.

**Causes and fixes.**

- **Damage committed an entry.** A start [saves the last applied entry as committed](a-leader-that-had-not-saved-a-commit-sent-copies-that-were-refused.md), and etcd's note of that entry has no checksum.
  If damage made it name an uncommitted entry that the next leader replaced, the node could never take that leader's log. Now the peers say where each term ends in their logs, and the entry is saved as committed
  only if no better log lacks it. A start that a leader vouches for saves nothing. The node may still pass over a write that replaces the entry. So it looks for missing writes whenever its database began beyond its log's last commit, and not only beyond its last entry.
- **A leader's database named an entry that its log lacked.** Its copies were refused, and it would have noticed only after a commit, which needed the node that waited for a copy.
  A leader's log has all that was ever committed, so such a leader now counts as damaged as soon as an attempt to catch up has failed.
- **A leader was damaged outside its records while it ran.** The node that refused its copies [asked for another leader](a-lagging-control-node-copied-damage.md), but the third was not allowed to start.
  A leader now checks all of its own database every six seconds while a peer answers and does not serve.
  At first it wrote a copy for that, which could fill its disk, and so end the one node that served. It now reads the same pages where they are, under the transaction that a copy would be made from.

**Cost.** The answer to a starting node has one more field. The last two cases still stop control for about six seconds.

**Tests.** In `internal/control/quorum`, these hung or timed out without their fixes: `TestDamageCannotCommitAnEntryThatAnotherLeaderReplaces`, `TestANodeThatSkipsWritesWhichReplaceItsEntriesNoticesWithoutAMajority`,
`TestALeaderWhoseDatabaseNamesAnEntryThatItLacksStandsAside` and `TestALeaderWhoseCopiesAreDamagedKeepsNoRestartedNodeWaiting`.
`TestALeaderChecksItsDatabaseAmidWritesWithoutMakingAFile` fails with the check that wrote a copy.
Amid writes, cuts and changes of leader, 8,722 checks in place took no sound database for damaged.

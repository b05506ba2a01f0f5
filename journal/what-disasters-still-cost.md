# What disasters still cost

We went through the exceptions that remain for restores, promotions and recoveries, and looked for a safe default for each. The verdicts are reasoned from the code, and nothing here was built.

| Exception | What we tried | Why it stays |
|---|---|---|
| A bare timestamp or name is served once a loss is accepted | To refuse those inside the loss even so | Without `accept_loss` they are refused already. With it, a reader that was idle and one that read lost commits send the same request. To store a history with each acknowledgement does not help, since that record is restored too |
| Copies of a running cluster may not start, or may be out of step | To mend them from the latest replica | That is `recover ranges`, which declares its loss. No copy shows what was committed between two others |
| A batch can arrive after a restore. That includes one whose confirmation by control came late | To demand a fresh lease after the wait | A pause just after that check has the same effect, and a control that takes over half a second would stop every feed. The position is checked when the reader resumes |
| `restore --moved` of an old backup | It now declares a loss, [with old nodes](bugs/old-stores-hide-a-moved-backup.md) and [on a standby](bugs/a-moved-standby-declared-a-loss.md) too | |
| Undoing a restore hides a gap unless the directories were marked | To have the restore mark them | They are out of its reach, and start as after a power cut. Only the step that sets them aside can mark them |
| Going back to `ee6a5eae` declares nothing | | That binary has no declared losses |
| After `recover ranges` and `--accept-loss`, a destination can have rows that the store lacks | To make the sink reload | The destination may be the only record of those commits. The default stops the sink |
| A rebuilt control lacks the consumers' names | To copy them to the stores | Each acknowledgement would wait for the stores, or the copy would be stale. Unknown names are refused, and the loss is declared |
| After `promote --force` both clusters can commit | A lease in the location, without which a primary stops | Every outage of the backup location would then stop all writes. The default, `promote`, refuses |
| A demoted cluster that is set back by disk snapshots commits again | To read the location at each cold start | Disks from before the first standby know no location, and an outage of it would keep a sound cluster down after a power cut |
| The guards do not know what `d2c6d7c4` imported, or [a loss that both sides have forgotten](bugs/a-sink-did-not-know-of-an-earlier-releases-loss.md) | To refuse after every upgrade | That build recorded nothing, so every sound cluster would be refused too |
| A log without the times of restarts refuses some sound positions | To judge them by their evidence | The same log results if the parent was set back, and evidence covers only the last seconds. A sink that could not fetch the times could still add them to a later segment |
| A `standby` that is interrupted as it begins holds pruning | To withdraw its note | Its request to control may still arrive. `backup prune` names the standby, and `backup forget-standby` releases it |

# Three procedures gave up commits and declared no loss

**Found by** a review of the promises.

**Symptom.** After `restore --moved` on a backup, after undoing a restore, and after going back to `ee6a5eae`, a reader that had not reached the lost commits passed over them with no error.

**Cause.** Each rested on the operator's word that the directories were the latest.

**Fix.** After `--moved`, control declares a loss before it admits a second store from a copy, unless every range has worked by then. With fewer copies, each quorum has an original disk, which shows an old control.
To declare one at every move would have stopped all readers whenever a lone control node changed disks. To decide during the command was no good either, since stores may start later. The cost is a loss after a true move of a whole cluster, which nothing can tell from a restore.

The restore's steps now mark each directory as they move it aside, so control waits for `restore --copied` if those come back. No node can find that out for itself, since the directories have not changed.

`ee6a5eae` cannot be made to declare anything. The steps now go back to its backup only if an audit shows that nothing would be lost, and otherwise to a new cluster.

**Test.** `TestABackupThatIsCalledMovedHidesNoGap` and `TestABackupThatIsTakenAsThePageSaysCanBeRestoredAndTheRestoreUndone`. Going back has none.

# An old disk took a notice on trust, and applied entries that were never committed

**Symptom.** One of 4,000 [random chains of moves](../chains-of-moves.md) ended with `tocommit(17) is out of range [lastIndex(8)]`. Directed tests then showed worse. An old disk that had other
entries in those places applied them, and so had a key committed at a timestamp that no other replica had. It also took that the leader's count of its synced writes did not give it away, as when further restarts have outgrown the setback.

**Cause.** A notice carries a commit index and no term, since it trusts what the follower has acknowledged. A replica that has restarted therefore keeps it waiting until its sender has answered as a witness, and said what
that was. But any answer released the notice, even one that checked nothing: from a sender that had since restarted or been deposed, or that had shortened its log and forgotten the entry's term.

**Fix.** A notice that waits loses its commit index unless its sender's answer names an entry, with its term, that is at least as late. And a leader sends no notice of an entry whose term it has forgotten.

**Cost.** A follower that is behind the start of its leader's log hears of no commit until its snapshot or further entries have arrived. No format has changed.

**Tests.** `TestAnOldDiskTakesNoCommitFromANoticeWhoseSenderNoLongerLeads` and `TestAnOldDiskTakesNoCommitFromALeaderThatHasForgottenTheEntry`. All four of their cases fail without the fix.

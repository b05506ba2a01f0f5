# A moved standby answered a roll call

**Found by** a tester of [an earlier fix](a-moved-standby-declared-a-loss.md).

**Symptom.** A standby was promoted offline, and then set back to copies. It answered that it had never been promoted, so `demote --undo` gave up its commits with no word.
Also, `promote --offline` of a standby that had really moved dated its loss back to the move.

**Cause.** At cluster version 2 control did not record that the standby ran on copies. And the follower of `d2c6d7c4` does not know that record. `--offline` refused the flag by which the operator vouches.

**Fix.** Control records the copies at any version, since earlier builds keep and ignore the field. A follower answers only after a write of the record, so control refuses that write to a command that does not say that it heeds the field.
`--offline` takes `--not-promoted` with the standby's own id.

**Cost.** A moved standby needs the new binary for `standby` and `promote`. A move that a control node of `d2c6d7c4` has accepted leaves no trace, and stands on the operator's word.

**Test.** `TestAMovedStandbyRefusesAnEarlierFollowerAndIsPromotedOfflineOnTheOperatorsWord`.

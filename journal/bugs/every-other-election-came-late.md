# Every other `kill -9` cost a second and a half

**Symptom.** After a store was killed, a few of its ranges often had no leader for 1.5 s, while the rest had one at once.

**Cause.** The survivor that ranked first asked for a pre-vote a moment before the other had given up on the leader, and was ignored. When the other stood in its turn, the first refused it,
as it outranked it, and yet put off its own next try to give that rival time. That could happen three times.

**Fix.** A candidate that turns a rival down asks again at once. The rival has just shown that it will answer.

**Test.** `TestACandidateThatWasIgnoredWinsAsSoonAsItsRivalStands`.

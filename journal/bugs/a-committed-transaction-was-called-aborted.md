# A transaction that had committed was called aborted

**Found by** testers of the clients and of the watermark.

**Symptom.** A Python program that repeated `commit()` was told of an abort or a conflict. A Java program that repeated it after the horizon had passed was told that it was rolled back. Either would apply its transaction twice.

**Cause.** A prewrite that found its own commit answered with an abort, in the belief that nobody waited. Below the horizon, a commit compared its own timestamp with the horizon rather than its start, and a prewrite took a later version for a winner.

**Fix.** An abort needs proof. A commit without a record is unknown if its start is at or below the horizon. So is the prewrite of a client that is not pushable, there or after its own commit, and Python's when an overloaded store refuses it unseen.

**Cost.** Some transactions that did abort, and are older than the horizon, are told that their outcome is unknown.

**Tests.** `TestScripts/late` and `TestAnOverloadDoesNotTellARepeatedPythonCommitToBeginAgain`.

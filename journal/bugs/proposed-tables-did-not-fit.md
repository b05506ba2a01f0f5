# `tables propose` wrote files that did not fit

**Found by** a tester of the sinks.

**Symptom.** For values with over 64 fields it took each type from the first row alone, and left out the later fields in silence. For 33 prefixes with two lengths of key each, it wrote 66 tables, which no sink takes, and exited with 0.

**Cause.** `shape.add` stopped looking at all members once it had met a 65th. And the command limited the prefixes, but not the tables.

**Fix.** The known members are still looked at, and a comment in the file says that there are more. The command reads its own file as a sink would, and fails if that does.

**Cost.** The command now fails where it wrote a file that no sink takes.

**Tests.** `TestProposalLooksAtEveryRowOfWideValues` and `TestProposalOfTooManyTablesIsAFailure`.

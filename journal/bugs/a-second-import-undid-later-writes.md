# A second import undid later writes

**Found by** an outside tester, in the manual.

**How it showed.** An interrupted import must be run again. That put the file's values back over what the application had changed or deleted meanwhile.

**Cause.** The import wrote every row that differed from the cluster's.

**Fix.** By default it writes only keys that have no value and no change in the kept history, which it reads from the feed. If some of the file's keys are older than that history and others are missing, it refuses.
`--existing` chooses. It ends with an error if it has left rows out unasked, since a script that imports a corrected file would otherwise believe that it had worked.

A record of progress among the user's keys would show in the feed, and an id for each batch is forgotten at the horizon just as a deletion is.

**Cost.** The file and its keys are read once more, which was not timed. A resumed import needs a capture node.

**Test.** `TestAnImportThatIsRunAgainUndoesNoLaterWrite`.

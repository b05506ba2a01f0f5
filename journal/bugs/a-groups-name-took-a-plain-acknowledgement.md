# A group's name took a plain acknowledgement, and a late report

**Found by** an outside tester, who gave a consumer group bad input. The second case was known to the group's builder.

**Symptoms.** `POST /v1/consumers/NAME/ack` on a group's name moved all 64 slots, and ended their snapshot. A worker that had kept that call from a plain reader so acknowledged the other workers' keys, whose changes were skipped at the next handover.
And a first report that arrived after its group had been deleted made the group again. Workers that were then started with `if_new=snapshot` got no rows.

**Cause.** A group is a hold with slots. It had inherited the hold's acknowledgement, and not the hold's count of deletions.

**Fix.** An acknowledgement above a group's checkpoint is refused with `name_taken`. A report that would make a group must name the count of deletions, which all clients send.

**Tests.** `TestWorkersOverHTTPHandSlotsOverAtACheckpointAndCannotMoveEachOthers` and `TestPythonAndJavaMakeAGroupAgainThatHasBeenDeleted`.

# Any local user could read a webhook's secret

**Found by** a tester of the clients and connectors.

**Symptom.** In an outbox whose directory the operator had made, the signing secret and the batches had the mode 0644.

**Cause.** Only the directory kept them private, and only if the sink had made it.

**Fix.** The outbox's files and directories get no permissions for others. The group keeps what the umask gives it, since copies of a sink may run as several users. Changing the directory's own mode could lock others out of one that they share.

**Test.** `TestAnOutboxIsPrivateInADirectoryThatIsNot`.

**Cost.** A secret that is already there keeps its mode, so the changelog has a step.

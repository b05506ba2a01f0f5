# One client could take every connection, or every file descriptor

**Symptom.** A monitor's certificate took all connections of a capture node, and no consumer could resume. A store with 1,024 descriptors
exited with "the disk is full or failing" after as many silent connections.

**Cause.** Only consumers had a share. And nothing compared `--max-connections`, or the limit on greetings, with the process's limit on descriptors.

**Fix.** An eighth of the connections is kept for each role. One certificate gets at most half, and a monitor's 256. Clients get at most half of
the descriptors and strangers an eighth, by the limit as it is at each connection.

**Cost.** The default of 16,384 connections needs 32,768 descriptors. Writers that share one certificate get 8,192. Plaintext has no roles, and so no shares.

**Tests.** `TestNoRoleAndNoCertificateCanTakeEveryConnection` in `internal/node`, `TestAMonitorCannotShutTheConsumersOut` in `internal/lab/hostile`, and
`TestIdleConnectionsCannotStopAStoreThatHasFewerDescriptorsThanItsLimitOnConnections` in `internal/store`.

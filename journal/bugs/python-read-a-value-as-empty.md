# Python read a value as empty, and scanned short inside a transaction

**Found by** a tester of the clients.

**Symptom.** With `tikv-client` 0.0.3, which pip installs under most versions of Python, `get` after `key_exists` gave an empty value, and the commit then destroyed the real one. In both releases a scan leaves out its transaction's own inserts, and with the largest limit is short after a delete.

**Cause.** That release remembers the empty values of a scan of keys as the keys' own. The short scans come from the client's buffer, which ignores inserts, and adds the deletes to a limit that wraps round.

**Fix.** Stores send that release the values in a scan of keys too. No store can mend the short scans, since its reply is right, and it cannot tell such a scan from a snapshot's. But control now [turns that client away](a-python-commit-succeeded-unwritten.md), unless an operator allows it.

**Cost.** That release's scans of keys carry their values.

**Tests.** `TestTheOldPythonClientGetsValuesInAScanOfKeys` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`. `TestStockPythonScanShowsItsTransactionsOwnInserts` accepts only the right rows or an error.

# Python's reader misread two arguments

**Found by** a tester of the clients.

**Symptom.** `read(snapshot=1)`, as with a flag from SQLite, gave no rows and no error. And `Client("A, B")` worked while A was up, and never failed over to B.

**Cause.** `read` checked `snapshot` only if it was a string, and then took all but `true` and `rolling` for false. The second address kept its space, and so failed like a node that is down.

**Fix.** `read` refuses any value that does not plainly say one of the three, as a node does for `before`. Zero and `None` still mean false. Addresses are stripped, as they already were by Python's writer, by Java and by the command line.

**Cost.** None.

**Tests.** `TestPythonPackageIsTypedAndPassesItsOwnTests` runs `test_a_snapshot_is_asked_for_clearly_or_refused` and `test_spaces_around_an_address_are_ignored`.

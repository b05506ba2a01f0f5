# Go's scan ignored its deadline, and could not read large values

**Found by** an outside tester. With a deadline of a second and a range without a quorum, `Scan` had not returned after 90 s. It also gave none of 260 large rows.

**Cause.** It used TiKV's scanner, which takes no context and always asks for 256 rows.

**Fix.** `client/kv` reads the pages itself, with the caller's context, and sizes each by the last. `BatchGet` halves a request whose reply is too large.

**Test.** `TestReadsShrinkToFitAReplyAndAScanEndsWithItsContext`.

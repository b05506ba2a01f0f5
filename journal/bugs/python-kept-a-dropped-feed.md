# Python kept a dropped feed

**Found by** a tester of the clients, who read the code.

**Symptom.** A program dropped a named consumer's snapshot feed without closing it. The connection stayed open for as long as the client lived, or until it read that name again.

**Cause.** The client holds back an acknowledgement of its own unfinished snapshot's start. To know of that, it kept the feed.

**Fix.** It keeps only the feed's place, which has no connection. A weak reference would have forgotten the snapshot together with the feed, and let that acknowledgement through. Go's client keeps only a timestamp, and Java's keeps nothing.

**Cost.** None.

**Test.** `TestPythonPackageIsTypedAndPassesItsOwnTests` runs `test_the_client_keeps_no_dropped_feed_but_remembers_its_unfinished_snapshot`, for both clients.

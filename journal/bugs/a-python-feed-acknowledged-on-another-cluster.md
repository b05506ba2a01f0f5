# A Python feed could acknowledge on another cluster

**Symptom.** Found by reading. If a feed's addresses came to lead to another cluster while it was open, `feed.ack()` advanced that cluster's consumer of the same name,
which then skipped changes.

**Cause.** An acknowledgement over HTTP was only a name and a timestamp. The Go client names its cluster in every call.

**Fix.** The call takes the checkpoint's `history` too, and another cluster answers 409. Both Python feeds send it.

**Cost.** The HTTP call has one more optional field. With it, a capture node that has yet to learn its cluster's id from control refuses the call.

**Tests.** `TestAnAcknowledgementOfAnotherClustersCheckpointIsRefused`, and `test_an_acknowledgement_names_the_history_that_it_is_from` in Python.

# A short Python job never acknowledged a quiet prefix

**Found by.** A tester of the feed.

**Symptom.** A job that read up to the present, and called `feed.ack()` at every checkpoint, made no request while its prefix had no change. Its hold lapsed, and every later run got `ResumeTooOld`.

**Cause.** Acknowledgements that covered no change were sent only five seconds after the last, and the feed's start counted as one.

**Fix.** The first acknowledgement of a feed and the one at `until` are always sent. The five seconds are now those of the feed, so a job that catches up and leaves is never far ahead of its name. Amid a snapshot none is sent, since it would let the name resume beyond the remaining rows.

**Cost.** Up to two more requests for each feed.

**Tests.** `TestPythonJobOnAQuietPrefixAcknowledgesWhereItEnds`, and the package's own tests of acknowledgements.

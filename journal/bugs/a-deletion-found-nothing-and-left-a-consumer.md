# A deletion found nothing and left a consumer

**Symptom.** A consumer's first acknowledgement got no answer. A deletion then said "no such consumer", and yet the consumer existed,
so an acknowledgement at an earlier timestamp did not rewind it.

**Cause.** The deletion looked for the name, and then raised the [count of deletions](a-late-copy-of-a-call-deleted-a-consumer.md) to shut out earlier requests. One that arrived between the two steps took effect.

**Fix.** The deletion looks again once it has raised the count. If the name is there now, it refuses with the new count, and a client that still waits asks again and deletes it.

**Cost.** One more read in control when a deletion that names a count finds nothing.

**Test.** `TestADeletionThatFindsNothingLeavesNothingThatCameMeanwhile`.

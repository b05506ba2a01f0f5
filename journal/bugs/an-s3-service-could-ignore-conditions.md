# An S3 service could ignore conditions unnoticed

**Found by** a review of the documents' caveats.

**Symptom.** Where a service or a proxy ignored `If-None-Match`, two copies of a sink could both commit one number, and the later replaced the earlier.

**Cause.** Only the guide asked for the header to be honoured.

**Fix.** A process repeats its first upload with each kind of condition, in a way that must fail, and refuses the service otherwise. Until it knows, it also looks before it writes. That covers sinks, backups and outboxes alike.
We did not use an object of its own for the trial, since a table bucket restricts names, and Object Lock would keep it.

**Cost.** One upload more for each process, bucket and header. On such a service that one upload can still race with another writer's, though neither is confirmed.

**Test.** `TestServiceThatIgnoresAConditionIsRefused`.

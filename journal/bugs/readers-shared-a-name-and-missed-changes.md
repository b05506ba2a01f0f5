# Readers that shared a name, with each other or with a sink, missed changes

**Found by.** A tester of the feed, and a tester of billing.

**Symptom.** Two Python readers with a partition each and one consumer's name saw 49 of 60 changes after one was restarted. A reader named `billing` missed an invoice once a sink had been started with `--name billing`. Neither got an error.

**Cause.** A hold had a name and a timestamp, but did not say whose it was. Each user's acknowledgements moved the other's starting point.

**Fix.** A hold records its owner: a sink, or a hash of the keys and partition of its first feed. Control decides that in the hold's own record, and refuses any other feed, and a sink's reports under a reader's name. A new sink claims its name before its first acknowledgement. `ReadShards` refuses a consumer.

A hold from an earlier build has no owner, and goes to its first feed. If a sink has reported under it, a feed that takes its start from the name is refused, and one that brings its own is served without becoming the owner, since an earlier build's sink looks like that.

**Cost.** A reader that changes its keys needs a new name. Holds and requests have new fields, and the first feed under an existing name takes one more write in control. An acknowledgement names no keys, so a program that acknowledges under a name which it never reads is not refused.

**Tests.** `TestANameHasOneOwner`, `TestASinkLeavesAReadersNameAndPlaceAlone` and `TestShardsReadInParallelShareNoConsumer`.

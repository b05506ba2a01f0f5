# Two secrets locked a ledger

An outside tester gave a ledger its first `omit`, and restarted both partitions together, each with a secret of its own. Each sealed its position, and then no secret opened both.

A secret showed only in what had been sealed with it, which was too late. Its fingerprint is now part of the stored schema. PostgreSQL edits that for all partitions under one lock, so the first secret wins. Elsewhere each partition stores its fingerprint and then looks at the others, before it seals anything. Both may then be refused, so a partition that has sealed nothing may change its secret.
The fingerprint is not part of `Schema.Equal`, or an upgrade would look like an edit and hold up closes.

The test is `TestOfTwoSecretsThatComeTogetherOneIsKept`.

A tester of the fix dropped the only filtered table, and added its correction with a new secret. The fingerprint had gone with the table, though sealed sums had not. It now stays, as `TestASecretOutlastsTheTableThatNeededIt` shows.

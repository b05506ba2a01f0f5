# A trigger altered a previous value

An outside tester put a trigger on a history that changed a `before_` column. Once [every close added up every row](../closing-a-period.md), the wrong bill no longer closed. But the altered value was committed, and billing stopped until somebody mended the history by hand.

`readBack` left the previous values out, since the sink does not send them: they come from the table of rows. The sink now takes a digest of those rows before it writes, and compares the history with that. It costs one more round trip for each batch, and only for a history with a trigger, a rule or a policy.

The test is `TestATriggerThatAltersAPreviousValueIsNoticedBeforeItsCommit`.

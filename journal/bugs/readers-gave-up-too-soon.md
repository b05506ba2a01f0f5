# Readers gave up at passing trouble

**Found by** a check of the switchover, and by a tester who read the clients.

**How it showed.** A `rangefeed tail` that started while control restarted gave up after five seconds, and said that no capture node had answered. The Python and Java readers ended at a proxy's 408 or 429.

**Cause.** To see whether `--capture` is right, `tail` asked for a timestamp, which needs control. The two clients took every status below 500 for a refusal.

**Fix.** `tail` asks a capture node only to describe itself, and then waits as any reader does. The other verbs that use capture wait 30 seconds for control, and then name it.
Both clients try again after those two statuses. Go's client already did, since gRPC turns them into codes that it does not take for refusals.

**Tests.** `TestTailWaitsForControl`, `TestJavasFeedChecksWhatNodesSend` and `test_a_proxy_that_is_impatient_or_busy_is_only_tried_again`.

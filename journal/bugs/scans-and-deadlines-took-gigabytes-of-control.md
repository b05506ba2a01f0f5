# Scans and deadlines took gigabytes of control

**Symptom.** 4,096 scans of 2,048 ranges at once took a control node past 5 GB in five seconds.

**Cause.** There were two. A reply is charged only once it has been built and encoded, and any number of small scans could be that far.

And the door forgets a connection that it has closed, but the collector did not. gRPC's timer for a call's deadline refers to the whole connection. It is stopped when the call ends, but the
runtime keeps a stopped timer until it has cause to tidy up. With thousands of other timers running, that took 10 to 20 s, and each connection that had been closed meanwhile kept its unread replies. That held for every role.

**Fix.** Small scans share a budget of 8,192 ranges, and keep their part until the reply is queued. Each client's call with a deadline has a timer of ours beside gRPC's, which is brought forward
when the call ends. That makes the runtime drop the stopped ones within 50 ms. The same attack now reaches 750 to 870 MiB, with the collector's slack.

**Cost.** One more timer for such a call. The sweep rests on how the runtime works, which the first test below watches.

**Tests.** `TestADeadlineDoesNotKeepTheRepliesOfAClosedConnection`, and on a real process `TestManyScansOfRangesAtOnceCannotMakeControlHoldGigabytes`.

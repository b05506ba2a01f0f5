# A slow follower was sent the same entries again and again

**Found by** an outside test of zones.

**Symptom.** A zone was cut off, and a store whose link had a tenth to spare then stalled for two seconds. The feed stood still for 6 to 9 s, and commits were slow or failed for half a minute.

**Cause.** Raft probes a follower with all the entries that it has not acknowledged. That happened after each suspicion, after each pre-vote of the follower, and every 200 ms, while the first copies were still in its queue. Once the queue was longer than that, the copies lengthened it.

**Fix.** A leader records the last entry that it has sent to each follower, and takes all up to that out of every later append. What is left still draws an answer. Entries go again only when frames were lost, or when the follower refuses an append.
And a follower is probed again only once it has echoed a round that followed the last probe. This replaces the rule for entries of over 1 MiB.

The tester's case was run again on cores with a load average of over 400. They could not carry its 1,000 commits a second even before the stall, and the feed was up to 4.5 s late. With a quarter of the commits, the same bytes and fewer ranges, it was 0.5 s late, where the build before was 19.6 s late. Each ran once.

**Not chosen.** The tester's patch waited for an echo after any entries. A store echoes before its sync has ended, so that still allows a copy of all that it has just read. And when an old acknowledgement ends Raft's probing, Raft sends all the rest again by itself, with no probe to hold back.

**Cost.** Entries that a follower has dropped, for lack of room or while it rejoined, come again one round trip later.

**Left.** Nothing bounds what is in flight to a peer that a quorum needs, since an entry leaves admission's window after 25 ticks.

**Tests.** `internal/store/replica/resend_test.go`.

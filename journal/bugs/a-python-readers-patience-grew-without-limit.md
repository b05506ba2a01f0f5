# A Python reader's patience grew without limit

**Symptom.** Found by reading. After a stall of some minutes, a reader could stay as long again with a capture node that was cut off from the stores, while another had gone on.

**Cause.** It leaves a node that sends only heartbeats, and gave each next node twice as long.

**Fix.** It leaves after at most eight heartbeats if the node says `no_quorum` or `broken_link`. A limit for every cause was rejected, since a replay that needs longer for its first checkpoint would never end.

**Test.** `test_after_a_long_stall_a_node_that_may_be_cut_off_is_still_left_soon`.

# A candidate could lead a term that its disk had not seen

**Symptom.** None seen. It was found by reading, and a directed test then showed a replica leading term 9 and
waking from a power cut in term 8.

**Cause.** With asynchronous writes, Raft sends requests for votes at once and holds back only the candidate's own
vote. Two followers' votes are a majority without it. After a power cut the candidate could win the same term
again, from a voter that had received none of its entries, and write different entries under the same index and
term. That breaks the rule by which Raft compares logs.

**Fix.** Requests for votes wait for the sync. An election or a transfer takes one fsync longer.

**Test.** `TestACandidateDoesNotLeadATermThatItsDiskHasNotSeen` in `internal/store/replica`.

# A new column missed the documents that an earlier copy wrote late

A copy that had been replaced went on writing until its next commit, without the new column. Its successor overwrote the same version only on the connection that had filled
the column in, so after a restart those documents were turned away for good.

Each copy now writes through aliases of its own, and its successor's first commit removes them. For a request that was already inside OpenSearch, a write that meets a conflict is
tried once more. Overwriting up to some stored timestamp was not enough: a paused copy may wake at any time, and read on for as long as the checkpoint stands still.

That second try was at first an `external_gte`. One of the earlier copy's that was waiting for a shard then replaced its successor's document, and the column was gone again.
Now the sink reads the document through its alias, and writes on the condition of its sequence number. The version has no bits to spare for the copy, and waiting for OpenSearch's tasks would miss those of a node that is cut off.

If a user's template kept `ts` out of `_source`, that read took every document for the oldest, and a replay set documents back and revived deleted ones. Such a document is now left to its version alone.
Since new columns are filled in from `_source` too, a new index whose mapping restricts it in any way is refused.

The cost is that each start changes the cluster's aliases twice, which the sink needs the right to do. A change that is replayed, or a document that gains a column, takes two writes and a read, and its `_version` is then above its timestamp.

Tests: `TestWrongDocumentsInOpenSearch/NewColumnReachesWhatTheEarlierCopyWritesLate`, and in `TestOpenSearch` the cases that begin with `RequestOfAnEarlierCopy`, `DocumentThatWasWrittenAgain`, `ReplayDoesNotSetBack` and `IndexThatKeepsOnlyParts`.

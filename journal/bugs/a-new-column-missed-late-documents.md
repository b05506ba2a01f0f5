# A new column missed the documents that an earlier copy wrote late

A copy that had been replaced went on writing until its next commit, without the new column. Its successor overwrote the same version only on the connection that had filled
the column in, so after a restart those documents were turned away for good.

Each copy now writes through aliases of its own, and its successor's first commit removes them. For a request that was already inside OpenSearch, a write that meets a conflict is
tried once more as `external_gte`. Overwriting up to some stored timestamp was not enough: a paused copy may wake at any time, and read on for as long as the checkpoint stands still.

Each start changes the cluster's aliases twice, which the sink needs the right to do, and a replayed change is sent twice.

Test: `TestWrongDocumentsInOpenSearch/NewColumnReachesWhatTheEarlierCopyWritesLate`.

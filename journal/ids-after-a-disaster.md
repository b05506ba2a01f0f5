# Ids after a disaster

An id has no time. So a cluster that has lost any ids cannot tell a new request from a repeat, and must refuse both. The design therefore keeps ids wherever it can, and makes the refusal as narrow as it can.

- **The log asks the stores for ids,** once for each segment, as an audit would. Tables have an index of the times of such markers, so that this reads only recent blocks. Earlier builds ignore that index, and their tables are read whole.
- **Each list of ids says which time it covers.** The loader records any hole, and the lineage keeps it as `Forgotten`.
- **The store refuses,** in its answer to the question for an id. So no client has a stale view, and those of earlier releases are refused too.
- **A repeated HTTP request has the same writes.** If none of them is in the history of the hole, the request is new. That needs the history, so it does not work for the time before a backup.
- **The refusal ends** when the ids would have expired, or with `recover ids`.

## Options that were weighed, and not built

| Option | Why not |
|---|---|
| Ids as hidden changes in the feed | Every stage of capture, its log and its sums would change, for one reader |
| Holding a segment back until its ids have come | If the stores have died, the sink has the last copy of those changes |
| Counting a standby's ids, as its changes are counted | Two logs may list different commits of a key that is locked often. The standby instead records ids as loaded only once that is settled |
| Telling clients of the hole through control | It costs a round trip for each request, or is stale just after a recovery |
| Doubting only the ranges that a recovery has lost | The plan can change after the loss has been declared |

# Several prefixes in one feed

Billing needs `load/` and `invoice/` in one order under one checkpoint. It could read one span, so it had to choose between
two feeds, whose checkpoints fall at different timestamps, and the whole keyspace.

| Option | Why not |
|---|---|
| A feed for each prefix, merged as shards are | 64 cursors would each read the same log, and take 64 of a node's feeds. The merge would also have to drop what overlapping prefixes repeat |
| Read the span around them all, and filter | A range between the prefixes that has no quorum would hold the checkpoint, and a replay or snapshot would read all that lies between. A certificate for the two prefixes could not ask for it |
| **Make a request's keys a set of spans** | Chosen |

Neither of the first two was built, since each breaks a requirement at any speed. The set turned out to be the least
code as well. The log is in commit order and was already filtered key by key, and the stores' reads already took a list of
spans, because that is what is left over after a split. The checkpoint is the least of one lookup in the frontier for each span.

Three things needed care:

- **An empty set.** The zero span means every key, and the zero set does too. A snapshot that resumes past its last prefix
  narrows its set to nothing, so the set has a flag that keeps "nothing" from turning into "everything".
- **Neighbours stay apart.** Prefixes that repeat or extend another are dropped, but `a` and `b` are not joined into one
  span. Each span is then within one prefix of a certificate or is refused, and a node that merges shards can pass the
  prefixes on.
- **An older node** ignores a protobuf field that it does not know, and would have answered with every key, under digests
  that agree. So a request with several prefixes also carries an empty interval, which an older node refuses.

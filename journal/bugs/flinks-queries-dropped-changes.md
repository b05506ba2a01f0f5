# Flink's queries dropped changes at the source's edges

**Found by** an outside test on a real Flink cluster. None of these gave an error.

| Symptom | Cause | Fix |
|---|---|---|
| With `commit_time TIMESTAMP(3)`, no window had any change | Flink shifted the time by the session's zone, and not the watermark | The table is refused |
| With `commit_time - INTERVAL '5' SECOND`, windows counted a quarter of a backlog | Two partitions shared one output, and the quiet one ran ahead | In Java each partition has its own output. In SQL such a watermark on `commit_time` is refused, and one on another column needs a subtask for each partition |
| Half of the starts of a join by time joined no existing row | Each table chose its own present for its snapshot | Such a table needs `from` |
| A restart before the first checkpoint lost a delete | The enumerator chose a later present | The start is chosen when the job is built |
| After a savepoint, a later `until` left one partition unread | Flink keeps no state of a finished subtask | A subtask finishes only once the enumerator has recorded that, and another `until` is then refused |
| `'INV '` also read `INVENTORY/` | Flink trims a list option, and reads it as YAML | It is a plain string. What looks like a list is refused |
| A second query of a table released a stopped job's history | Both had one name | Each job has an id in its state, which ends its name. A job whose name is refused fails, where our first fix only logged that |
| An amount was rounded, or taken for null if it was too large, and so was a renamed field | Flink's JSON format | The source reads decimals as text, and fails unless they fit. The manual's tables fail on a missing field |

| Other ways | Why they lost |
|---|---|
| Push a table's watermark down | That needs another kind of provider, and so risks the operator's id in existing savepoints |
| Date a keyed table's rows before every change | A join with earlier changes would get later versions, in silence |
| Hand the partitions out after the first checkpoint | An enumerator cannot tell whether there will be one |
| Ask the cluster for the start when the job is built | That machine need not reach the cluster. Its clock serves, since any start is right: the enumerator waits if it is ahead |
| Let no subtask finish before all have | A batch job with fewer slots than subtasks would never end |

**What is left.** A job that is built anew, as after a failover of an application without a stored job graph, has a new start. A source that has finished altogether is not run again from a savepoint, whatever its `until`. A table of one's own without `json.fail-on-missing-field` still takes a missing field for null.

**Tests.** `TestFlinksSourceRunsThePagesSQL` and `TestFlinksSourceIsRightAtItsEdges`.

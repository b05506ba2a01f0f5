# A commit with an invented timestamp passed a demotion

**Symptom.** A two-phase writer that made up its commit timestamp was told that it had committed above a demotion's final timestamp. No feed or standby would ever have that commit.
We had guessed that this needed a leader which got fences for two seconds without hearing of the demotion, and had only listed it as a limit.
In fact it was enough to pause the stores during `demote --force`: all 48 such commits succeeded, in three runs.

**Cause.** A store looked for a demotion only when a request arrived. The request could then wait for a fence, and be evaluated after the news had come. The commit of a secondary was not checked at all.

**Fix.** A store lets no client commit above its timeline's ceiling, which is two seconds above the last mark that it has heard of. A final timestamp is never below that.
Such a commit waits for control's next notice, or gets a region error after 700 ms. Once the store knows of a demotion, the ceiling is the final timestamp, and the commit is refused.
An honest two-phase commit waits only while its store's notices are over two seconds behind the oracle, as when the only control node that it reaches is cut off from etcd's leader. Such a store [hands over its leaders](the-ceiling-stopped-honest-commits.md). Any other request pays for one comparison.

To look for the demotion again at each evaluation would not do, since fences and notices travel apart. To send the final timestamp with each fence would change beats, relays and the frames between stores.

**Tests.** `TestAWriterThatInventsItsTimestampCannotCommitBeyondADemotion`, and `internal/store/txn/testdata/ceiling.txt`.

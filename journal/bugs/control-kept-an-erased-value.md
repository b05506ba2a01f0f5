# Control kept an erased value in a sink's last error

**Found by** an outside test of erasure.

**How it showed.** A phone number did not fit its column, and the sink's error quoted it. Long after the erasure, `sink show` and `status` still printed it.

**Cause.** Control kept a sink's last error until there was another.

**Fix.** A report of a running sink drops an error that is older than `--gc-ttl`, which is when the stores' own copies go. A sink that has failed keeps its error, since the operator needs it. The manual says so.

**Test.** `TestTheErrorOfASinkThatRunsAgainGoesWithTheHistory`.

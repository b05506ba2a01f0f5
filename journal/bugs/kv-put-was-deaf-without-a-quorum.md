# `kv put` was deaf without a quorum

**Symptom.** With two of three stores paused, `kv put` printed nothing for minutes and ignored SIGTERM.

**Cause.** The signal only cancelled a context. TiKV's client takes none for a scan, or for the rollback that follows a failed
commit, and the verb waited for both. Trying 22 command lines against a lost quorum of stores, and then of control,
showed that all four `kv` verbs were deaf. `audit`, the `range` verbs and the sinks stopped when told, but waited just as silently.

**Fix.** A `kv` verb waits for its transaction only until the signal or `--timeout`, and one second more for it to remove its
locks. It says that a write's outcome is unknown. These verbs and the admin verbs look at the cluster's status after three
seconds, and log what is wrong. A sink logs what holds its feed after ten.

**Test.** `TestVerbsSayWhyTheyWaitForAQuorumAndStopWhenTold`.

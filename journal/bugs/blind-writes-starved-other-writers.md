# Blind writes starved the other writers of their keys

**Symptom.** Beside a flood of blind sequenced writes, two-phase transactions and those that had read committed next to nothing on the same keys.

**Cause.** Blind parts share a key's lock, so the key was never free. Any other writer needs it to be free, and unwritten since that writer began.

**Fix.** A writer that meets blind parts claims the key (`replica/claims.go`). In the first 300 ms of each second, by the oracle's clock, new blind parts wait for a claimed key.
A claim lasts for a second after the last defeat, or for 100 ms after a later commit that is not blind. It delays only parts that have no lock yet, so neither safety nor the watermark depends on it.

Two other designs were not built. A place in a queue would not help, since the writer would then conflict with the commits that it had waited for.
With a timer for each key, a transaction might never find two keys free together.

**Figures.** Thirty-two writers called `DB.Write` in a loop for 4 s, on a local cluster with its data in memory, on six cores of a busy machine. One more writer used the same keys.
These are its commits, as the range of three runs. The first and last columns alternated.

| The other writer | No claims | A claim ends at the first commit | Commits never shorten it (two runs) | It ends 100 ms after a commit, which was kept |
|---|---|---|---|---|
| TiKV's Go client, one key | 77–129 | 277–453 | 394–551 | 355–485 |
| The same, two keys in two ranges | 16–26 | 27–40 | 56–69 | 63–81 |
| `DB.Update` that reads, one key | 0 | 54–68 | 144–166 | 129–160 |
| The same, two keys in two ranges | 0 | 7–12 | 79–159 | 122–140 |

If commits never shortened a claim, every single conflict would cost blind writes a whole window.

**The cost.** Beside that writer, blind writes fell from 12,900–27,800 to 7,200–18,300. Their p99 rose from 8–78 ms to 17–365 ms, and the slowest took 489 ms. None failed or fell back to two phases.
With no claim on its store, a blind part pays for one check of a map's length. Alone on one key, the blind writers made 23,400–28,600 writes before and 20,100–23,300 after. On two keys they made 15,100–20,100 and 12,100–17,900.
That difference is probably the machine's noise, since the second column's build runs the same code there, and made 21,300–29,100 and 16,100–19,000. It was not measured on quiet cores, or with network delay.

**Test.** `TestOtherWritersGetTurnsInAFloodOfBlindWrites` had no commit in 100 tries before the fix, in each of its four cases. The tests beside it bound what a claim can cost.

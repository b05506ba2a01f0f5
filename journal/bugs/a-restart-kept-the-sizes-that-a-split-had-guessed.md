# A restart kept the sizes that a split had guessed

**Symptom.** [The check of the promises](../checking-the-promises.md) split 48 MiB near one end and restarted the stores. Both parts counted 24 MiB from then on, and one still did when it was empty, so it never merged.
The other could grow to one and a half times the maximum. No data was harmed.

**Cause.** A split shares the bytes equally, and the next sweep measures them. That a measurement was due was kept only in memory, while the guess was saved, and sent with snapshots.

**Fix.** That fact is now part of a range's image, beside its size.

**Cost.** One more field on disk and in snapshots. A replica that restarts before its next save is measured again.

**Test.** `TestTheSizesThatASplitHasGuessedAreMeasuredAfterARestartOrAMove`.

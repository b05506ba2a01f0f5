# A time in a key had many spellings

**Found by** a tester of the sinks.

**Symptom.** With a `timestamp(s)` column from the key, `reading/1798761600`, `reading/01798761600` and `reading/1.7987616e9` all fitted, and shared one value. Each kept its own row and its own `key`.

**Cause.** `Column.fromKeyPart` checks the spelling only for `bigint`, `decimal` and `double`.

**Fix.** A time that is a number in a key must be in its shortest form: with no exponent, and no zero or sign that it does not need. A pattern such as `{at:012}` still takes padded ones.
An RFC 3339 time is left as it is. It is no number, and programs differ in how they write one, so any single form would refuse ordinary keys.

**Cost.** Keys with a fixed number of decimals, such as `1798761600.500`, are now misfits. Read them into a `decimal` or `text` column under a new name, and `--drop` the old one.

**Tests.** `TestTimeThatIsANumberInAKeyHasOneSpelling`.

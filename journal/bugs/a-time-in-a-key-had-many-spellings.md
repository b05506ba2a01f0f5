# A time in a key had many spellings

**Found by** a tester of the sinks.

**Symptom.** With a `timestamp(s)` column from the key, `reading/1798761600`, `reading/01798761600` and `reading/1.7987616e9` all fitted, and shared one value. Each kept its own row and its own `key`.

**Cause.** `Column.fromKeyPart` checks the spelling only for `bigint`, `decimal` and `double`.

**Fix,** not yet made. Check a time that is given as a number too. That needs care, since it would stop sinks whose keys have a fixed number of decimals, such as `1798761600.500`, and an RFC 3339 time has many spellings as well.

**Tests.** `TestTimeThatIsANumberInAKeyHasOneSpelling`, marked as expected to fail.

# A value that jsonb could not write out

**Symptom.** A value of 81 KB had 9,000 numbers such as `1e131000`. The PostgreSQL sink stored it, and the key was then corrected. After a `VACUUM FULL` of the table, the sink failed with "out of memory" and connected again, for good.

**Cause.** `jsonb` stores such a number in a few bytes and writes it out in full, and PostgreSQL makes no text of over a gigabyte. The [check of a replaced table](an-earlier-column-of-the-same-name-passed-for-the-present-one.md)
reads each value and previous value as text. So does an edit of the columns, and so does a close, since [it takes in signs](the-books-missed-signs-and-swaps.md).

**Fix.** The sink refuses JSON for a `jsonb` column if its exponents add up to more than 8,388,608. It can be set aside and discarded like any other misfit.

**Cost.** The sink reads each such value's bytes once more. One of over a gigabyte that a build before `f9a35a2` has stored would stop an upgrade, which reads all values. But no cluster of such a build can be upgraded, and `f9a35a2` already refuses the value.
So no upgrade that we support can meet it, which we have checked in that build's source. The builds before it were never released. Their last few have its formats, so it is only the documents that rule those out.

**Test.** `TestValueThatJSONBCannotWriteOutStopsNoLedger` and `TestOnlyExponentsThatAddUpToTooManyDigitsAreRefused`.

# A long number crashed every sink

**Symptom.** A number with over a million digits after its point, in a `text` column, made every kind of sink panic at every start, with or without `--dead-letter`.

**Cause.** The number was written out through `big.Rat`, which refuses one so long, and the nil result was used.

**Fix.** The point is moved in the text itself, in linear time. A number whose exponent is beyond 32,767 is now a misfit of a `text` column: it used to be kept as it was written, but was written out when a new column was filled from `jsonb`.

**Cost.** A value with such an exponent in a `text` column used to be accepted. It now stops the sink, or becomes a dead letter.

**Test.** `TestLongNumberInATextColumnDoesNotPanic`, `FuzzPlainNumberIsExact` and `TestWrongBills/LongNumberInATextColumnDoesNotCrashTheSink`.

# A line separator in a letter stopped the sink

**Found by** a tester of the sinks, in PostgreSQL with `--history`.

**Symptom.** Run the sink with `--history --dead-letter` into a database in `SQL_ASCII`. Write an amount with too many digits after the point, in a value that also has the character U+2028.
Every start then ends with "conversion between UTF8 and SQL_ASCII is not supported", and no letter is stored. With an é in its place, the letter is stored and the sink goes on.

**Cause.** The letters are a part of the progress, which is stored as `jsonb`. Go's encoder always writes U+2028 and U+2029 as escapes, and in such a database `jsonb` refuses every escape beyond ASCII.

**Fix.** `Escaped` writes the bytes of those two characters as `%XX`, which earlier builds read back too. `--discard` takes such a key in that form, or as it is.

**Cost.** A letter shows the two characters as `%E2%80%A8` and `%E2%80%A9`, in every destination.

**Tests.** `TestLetterWithALineSeparatorIsStoredInASCII` and `TestKeyIsNamedAsTheLettersShowIt`.

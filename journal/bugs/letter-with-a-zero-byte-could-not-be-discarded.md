# A letter with a zero byte could not be discarded

**Symptom.** No period closed after a bad value under a key with a zero byte, since no command line can hold that key.

**Cause.** `--discard` took the key's bytes, and not the `%00` that the letters show.

**Fix.** It takes a key as the letters show it. Text that they would never show, such as `100%`, is still the key itself.

**Cost.** The argument of `--discard` has changed its meaning for a key that itself looks like an escape, such as `%00`. That key must now be given as the letters show it.

**Test.** `TestWrongBills/LetterOfAKeyWithAZeroByteCanBeDiscarded` and `TestKeyIsNamedAsTheLettersShowIt`.

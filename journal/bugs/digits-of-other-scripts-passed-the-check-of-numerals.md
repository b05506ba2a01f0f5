# Digits of other scripts passed the check of long numerals

**Found by** a tester of the sinks, from reading the code.

**Symptom.** A string of 20,000 Arabic digits, or of escapes such as `\u0031`, was sent to a field of OpenSearch that is mapped as a `long`, where the same string in plain digits is refused. [Longer ones hang it](a-small-number-hung-opensearch.md).

**Cause.** The full check knew the digits of every script, but the quick test before it looked only for a run of ASCII digits.

**Fix.** The quick test counts every byte that can be a part of a numeral in JSON, including those beyond ASCII and those of escapes.

**Cost.** A value with 10,000 such bytes in a row, as a long hexadecimal string or Chinese text may have, is parsed once more.

**Tests.** `TestOpenSearch/SlowNumeralIsRefusedOnlyInAFieldThatWouldParseIt`.

# A short string hung OpenSearch

**Found by** a tester of the sinks.

**Symptom.** A value had the string `"1e-400000000"` in a field that was mapped as a `long`. The sink hung and named no key, even with `--dead-letter`. By the code it sends the document again every two minutes, and each try takes another of OpenSearch's threads.

**Cause.** OpenSearch works out such a number in full, and the sink guards only against depth.

**Fix.** The sink refuses a JSON value with a string that is wholly a number with a negative exponent of five digits or more. Ids in hexadecimal have no minus sign, and OpenSearch refuses a large positive exponent at once.
To send the documents of a request that has timed out one by one would name the key, but only after it had taken more of OpenSearch's threads for good.

Trying other numerals showed two more. A string of a million digits takes a `long` over ten seconds, and so does a bare `1e9000000` in an `unsigned_long`. Strings of digits are common in text, so for these the sink waits for its earlier writes, reads the mapping, and refuses the value only if its field has that type.

**Cost.** Each value with such a numeral waits for that. Another partition could map the field just afterwards. A tiny number is refused in a text field too, since a field that is not mapped yet may be a number by the time that the document arrives.

**Tests.** `TestNumberWithAHugeExponentDoesNotHangOpenSearch`, `TestOpenSearch/SlowNumeralIsRefusedOnlyInAFieldThatWouldParseIt` and `TestOnlyStringsThatSpellATinyNumberAreRefused`.

# A replayed dead letter skipped withholding

**Found by** a tester of the sinks.

**Symptom.** A table with `omit`, `mask` and `where` was added for keys that a load had set aside. It got their whole values, and the rows that it should leave out.

**Cause.** A history's letter keeps its value, and the replay took that to have passed its table's rules already.

**Fix.** A letter that was made under another table passes the rules of its new one. A load drops the letter of a row that it leaves out.

**Tests.** `TestLettersOfALoadPassTheRulesOfTheirNewTable`.

# A tag of the Iceberg progress lost its file

**Found by** a tester of the Iceberg sink.

**Symptom.** The tag stayed listed, and could not be read.

**Cause.** Records were removed by their age alone.

**Fix.** A record stays while a snapshot lists it.

**Test.** `TestATagOfTheProgressKeepsItsRecord`.

# An Iceberg table looked empty during its load

**Found by** a tester of the Iceberg sink.

**Symptom.** Queries gave no rows and no error.

**Cause.** The table had no snapshot yet.

**Fix.** The first commit gives it a snapshot whose manifest does not exist, and the first real one removes that. Creating the table only after its load would leave the load without a location and keys.

**Test.** `TestSpark/SeesAnEditOnceAllPartitionsHaveMadeIt`.

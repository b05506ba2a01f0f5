# A filter ordered dates by their spelling

**Found by** a tester of the clients.

**Symptom.** To a `where`, `"12/31/2026"` came after `"01/01/2027"`, so a table got the wrong rows and no error.

**Cause.** [The refusal of such spellings](a-filter-read-texts-by-their-bytes.md) needed one side to begin with its year.

**Fix.** Ordering two dates that end with their years makes the row a misfit. Reading them is not possible, since either the day or the month may come first. Only English names of months are known.

**Cost.** A destination whose filter met such dates must be loaded anew.

**Test.** `TestWhereReadsATextAsItSeemsOrRefusesTheRow`.

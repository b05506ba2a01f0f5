# An import took a damaged Parquet dictionary

**Symptom.** Of 85 flips of one bit in a Parquet file with checksums, five were imported with a wrong key or value, and the command succeeded.

**Cause.** The library verifies a page's checksum when it reads pages in order. Its reader of rows loads a column's dictionary by another path, which has no check.

**Fix.** The importer first reads each column's first page, which passes the dictionary through the check.

**Test.** `TestADamagedDictionaryIsRefused`.

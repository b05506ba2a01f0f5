# A joined CSV file hid a byte order mark in a key

**Found by** an outside tester.

**How it showed.** A part without a header was appended to a CSV file. Its first row was stored under a key that began with the part's invisible mark.

**Cause.** Marks were dropped at the start of the file, from JSON lines and from a repeated header, but not from rows of CSV.

**Fix.** One reader drops them from the start of every line, before any parser. Trimming the first cell would have missed a mark before a quote.

**Test.** `TestTheMarkOfAJoinedFileIsNoPartOfARow`.

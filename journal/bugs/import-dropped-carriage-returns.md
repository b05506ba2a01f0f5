# `import` dropped carriage returns, and took decoration for rows

**Found by** outside tests with other programs' exports.

**Symptom.** SQLite's export of a note with CRLF was stored with LF. In a file of MySQL's with LF endings, a value that ended in CR lost it. An underline, `(2 rows)` and a spreadsheet's total each became a key. All exited with 0.

**Cause.** The reader guessed that a file with CRLF endings had been converted as a whole, and cut a CR off every line.

**Fix.** A cell keeps its bytes. A file without quotes is refused if its lines end in both ways. The last guesses from a file's content are deleted: that a quoted header means CSV, and that a quoted cell over several lines is sound unless those lines look like rows. Such a cell now always needs `--quotes csv`. A first row of dashes, and a last row whose key is a total or a count, are refused by their line.

We did not demand flags for every file with tabs. One whose cells all writers mean alike needs none, and any other cell is refused already.

**What is left.** If every line of a file without quotes ends in CRLF, the CR is taken for part of the ending. A total in another language is a row.

**Tests.** `TestExportsKeepTheirNullsAndTheirText` and `TestALineThatMayNotBeWhatItSeemsIsRefused`.

# A blank line between two stray quotes made `import` join rows

**Finder.** A tester of the operator's tools.

**Symptom.** A file with tabs and no quoting had a quote at the start of one cell, and at the end of a later one. With a blank line between them, `import` stored one row of a hundred, and exited with 0.

**Cause.** The guard against stray quotes wanted a whole row's delimiters for each line break in the cell. A blank line has none.

**Fix.** The guard now looks only at the cell's first and last lines, and refuses if they could end one row and begin another. Blank, short and wide lines between them make no difference.
A tester of that fix got past it with a first row that was short too, so it also refuses a cell in which several inner lines are as wide as a row. Four stray quotes in different columns can still join two rows, and two around a short first row can join three.
Counting only the lines that are not blank would have missed the short and wide ones. Refusing every cell with a row's worth of delimiters would have refused ordinary notes in files with semicolons.

**Cost.** A few more files with a truly quoted cell need `--quotes csv`, which the error names.

**Test.** `TestStrayQuotesDoNotJoinRows`.

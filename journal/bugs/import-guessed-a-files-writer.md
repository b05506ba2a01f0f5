# `import` guessed which program had written a file

**Symptom.** A database's export with tabs and CRLF passed for a spreadsheet's, so its empty texts became nulls. Among commas, two stray quotes joined rows with no error.

**Cause.** To spare users a flag, other cells of the file decided what an ambiguous one meant.

**Fix.** [Those signs are gone](../import-types.md#csv). A cell with two valid readings is refused, with the flags that choose one.

**Tests.** `TestNoOtherCellSettlesWhatOneMeans` and `TestACellInDoubtIsRefusedUntilItsAdviceIsFollowed`.

# A close missed a changed sign after an edit of the columns

**Found by** us, while designing receipts.

**How it showed.** A row's amount was negated in its value and its column alike, between an edit of the columns and the next close. The close passed, and so did `sink verify`.

**Cause.** After an edit only the sums of the values can be compared, and PostgreSQL's hash of `jsonb` ignores a number's sign.

**Fix.** The books and the receipts have a further sum, over the values as text.

**Tests.** `TestACloseNoticesASignThatIsChangedJustAfterAnEditOfTheColumns` and `TestVerifyOutlastsEditsResendsAndTheClustersOwnCopy`.

# A tables file was misread in silence

**Found by** a tester of the sinks.

**Symptom.** A column that was a YAML alias read another field. A second document was ignored. `RANGEFEED_TABLE` for `RANGEFEED_TABLES` got no warning, and every key went to one topic.

**Cause.** An alias's value is its anchor's name. Only the first document was decoded. A variable that any verb reads was never taken for a slip.

**Fix.** Aliases are followed everywhere, and a second document is refused. The singular of an unset twin gets a warning.

**Cost.** A destination that was loaded from a misread alias needs that definition written out.

**Tests.** `TestAliasIsFollowedAndASecondDocumentRefused` and `TestSingularOfATwinGetsAWarningThoughAnotherVerbReadsIt`.

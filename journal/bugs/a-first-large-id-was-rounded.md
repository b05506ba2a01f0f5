# OpenSearch rounded the first large id of a field

**Found by** reading `mapLargeIntegers` for the cases in which it maps nothing, and trying each on a real server.

**Symptom.** `value.id:>9007199254740992` missed the document with 9007199254740993, and a search for either id found both.

**Cause.** The sink checks a number against its field's type, so a field without a type passed, and then became a `double`. The sink mapped a `long` first, but not in four cases:

- The user had any dynamic template that could apply to whole numbers, even one for other paths.
- The index was `strict`, and only `value` was dynamic.
- The number was too large for a `long`.
- The number was in quotes, and another document of the same batch made the field a `double`.

**Fix.** The sink maps every such field before it sends the document, unless a template of the user's matches that very field.
For a number in quotes, waiting for the earlier documents would have kept the rule that the first content wins, but not have stopped another partition.

**What is left,** only in an index from before [types had to be declared](../opensearch-declared-types.md). If the user's own template or date formats decide the type of a string, a number in quotes can still race with a bare number for a new field.

**Test.** `TestOpenSearch/FirstLargeIntegerOfAFieldIsNeverRounded`.

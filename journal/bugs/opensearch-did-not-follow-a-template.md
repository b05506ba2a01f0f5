# A new OpenSearch index did not follow the user's template

A tester of the fixes found three cases.

**A range on a declared field missed a value that had another name twice.** The sink put it in `value_text`. It now refuses such a value wherever fields of `value` are indexed.

**With `"dynamic": true`, a field of two shapes stopped the sink.** Scalars became disabled objects while objects stayed enabled, and OpenSearch answers a document with both with a 500, which the sink retried for ever. Objects are now disabled too, except where a `path_match` of the user's could reach inside. To disable all of them would have kept those rules from nested fields. Where the 500 remains possible, it is a refusal.

**The sink overrode `index.query.default_field`.** It now sets that after it has created the index, with `preserve_existing`, which costs the right to update settings. A field with `"index": false` is still in `@words`.

**Tests.** `NoValueIsHiddenFromDeclaredFields`, `DynamicValueTakesOrRefusesEachShape` and `TemplateKeepsItsDefaultFields`, in `TestOpenSearch`.

# In OpenSearch, only the user gives a field a type

[Four rules for guessing types](opensearch-mapping.md) each left ranges that missed rows, and the later ones refused ordinary data. Only the query knows whether `"10"` is meant as a number.
So in a new index `value` is stored and not indexed, `index.query.parse.allow_unmapped_fields` is off, and types come from columns or an index template.

## Keeping `value.origin:Fresno`

We wanted that search to work with no set-up, while a range on the same field fails. We read every type of field in OpenSearch 2.19, and ran the first three rows.

| Option | Why not |
|---|---|
| `text` or `match_only_text` for every field | `>9` missed `10` and found `Fresno`. Only a setting of the whole cluster turns such ranges off, and it takes prefixes and wildcards along |
| `completion`, the one type for words that has no ranges | `Los` missed "Los Banos". With one input for each word, the phrase missed it instead, and `(Fresno Banos)` found nothing either way. None of that gave an error |
| `wildcard` | It missed the same |
| A keyword or `flat_object` | Their ranges compare spellings. A normalizer sees the bounds of a range and the text of a term alike, so it cannot refuse only one |
| An alias for each path, to text while no value has had a digit, and after that to a field that fails | While a field has had only "unknown", `>9` finds those rows. And one odd value would end a search that had worked for years |
| JSON's own kind as the type | A quoted amount is then text, and a field that changes its kind stops the sink |

So that search needs a column or a line in a template, and `q=Fresno` needs nothing.

## What we tried, on OpenSearch 2.19

| For | Choice | Finding |
|---|---|---|
| The error | `allow_unmapped_fields: false` | Query strings, `range`, `term`, `match`, `multi_match`, `exists`, sorting and aggregations all fail, and name the field |
| The search by words | The default field `*` | It counts as a field without a type, so every such search failed. The index lists its default fields |
| The words | The sink lists a value's scalars in `@words` | `copy_to` needs a mapped field. We did not exclude the list from `_source`, since OpenSearch then writes the rest anew, numbers too. So a document has up to twice the bytes |
| A template that maps `value` | The sink maps `value` only after it has created the index | It then sees what the template has said, with no right to read templates |
| Dynamic templates | They apply only under an explicit `"dynamic": true`, and the sink's own, last, leave all else unindexed | Such a field is a disabled object with [a guard](opensearch-guards.md), and counts against the limit on fields. So a template for all indexes must not turn this on by itself |
| JSON that OpenSearch cannot parse | It goes to `value_text` | A repeated name, a long number and deep nesting no longer stop the sink |
| The mark of such an index | The field `@words` | Any `PUT` of `_meta` would remove a mark there. A field stays |

## Indexes that are already there

We meant to delete the guessing. But `allow_unmapped_fields` cannot change while an index is open, so there a new field without a type would be missed in silence.
Left to the dynamic templates that such an index has, a new field would round its first large id, and make text of a quoted amount, both of which d2c6d7c4 gets right.
Nor can their wrong ranges become errors. A field of text refuses a range only if it is not indexed, which cannot change and would end its other searches, or under a setting of the whole cluster that ends prefixes too.
So the guessing stayed for those indexes alone, until [the sink came to refuse them](opensearch-templates-and-aliases.md#indexes-with-guessed-types).

**Tests.** The stories in `integration/opensearch_declared_test.go`.

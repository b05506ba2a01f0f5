# The types of the fields of `value` in OpenSearch

## The problem

The sink left the mapping of `value` to OpenSearch, which types a field by its first content. We loaded a week of the USGS's earthquakes, from vega/vega-datasets, whose first magnitude is `2`.
The field became a `long`, and `value.properties.mag:>=4.5` found 39 of the 85 such earthquakes, with no error anywhere. A first number with a fraction gives a `float`, which cannot tell 16777217.01 from 16777217.02.

Two of the sink's own bulks could also map a new field at once, one as a `long` and one as a `float`. The loser got a 400, which the sink took for a refusal of a sound document.

## Options

| For | Option | Result |
|---|---|---|
| All fields | Leave `value` unindexed, or make it a `flat_object` | Not tried. The guide's first example searches `value`, and a `flat_object` compares numbers as text |
| Numbers | Keep the guesses, with `coerce: false` | Not tried. It would be loud, but a price that begins at 12 would stop every new sink |
| Numbers | **Make each a `double`** | Chosen. It finds 85 of 85 |
| Large ids | Doubles too | They take 2^53 + 1 for 2^53, where the guessed `long` was right |
| Large ids | A second, exact field under every number | Not tried. It doubles their share of the limit of 1,000 fields, and the plain search would still be wrong |
| Large ids | **The sink maps a `long` before it sends the first** | Chosen. If the field is a `double` already, the document is refused |
| Dates | Guess no dates | Rejected. As text, `due:2027-02-01` found all 3 documents of that year in place of 1, and `due:>=2027-02-01` found 1 in place of 2. That trades a rare refusal for a common wrong answer |
| Dates | `ignore_malformed` | Not tried. Searches would miss the ignored text in silence |
| Dates | **Keep dates, except under names such as `note`** | Chosen. Other text in a field of dates is still refused, loudly |
| The race | **Send a document again after an `illegal_argument_exception`** | Chosen. It is refused only if it gets the same answer twice. Doubles alone would leave the race between a number and a string |

The templates are added to the index after its creation, behind those of the user's index template. So one path serves new and old indexes.

## Indexes that are already there

A field cannot change its type, so nothing can mend an old index in place. Refusing every index with a guessed number would stop nearly every upgrade, although most such fields have never rounded anything.
So the sink marks those fields in their `meta`, reads its documents once, and stops only if a number was rounded. From then on it checks each value before it sends it.

The mark is in the mapping, and is no flag of the sink, because the choice to accept rounding belongs to one field, and must hold for all partitions.
An old index does not say whether a plain `long` or `float` was guessed or came from a template, so both get the mark. In a new index the user's fields get none.

## One rule for every kind

That left a wrong answer: after `"9"` and `10` the field was text, and `value.n:>9` found nothing. It also left a refusal that ee6a5eae did not have: an id above 2^53 after a `0`.
We looked for a mapping that refuses no scalar and misses none. There is none, since a name has one type, and no type of OpenSearch holds both 64-bit ids and fractions, or both words and numbers. These options were reasoned about and not run:

| Option | Why not |
|---|---|
| `ignore_malformed`, with a subfield for each other kind | A query string over the default fields is lenient, so `value.due:soon` would find nothing without an error. So would a search for the field's existence |
| Make `value.n` an alias, and point it at a wider field when needed | A document cannot contain an alias's path, so the value would be stored twice, with five fields for each number. Words and numbers would still have no common type |
| Rebuild the index with a wider type | It has the same gap, and every partition's progress names the index's shards |

So the rule is that a field takes only what it compares rightly, and the sink chooses types under which ordinary data passes. A number in quotes makes a field of numbers, as a date in quotes always made one of dates.
Names decide where the first content cannot: a title may be `1776`, a postal code may be `"93701"` and then `"K1A 0B1"`, and an id may begin at `0`. Each refusal that is left gives a `PUT` that ends it.

The cost is that the sink parses each value twice more, and that two mixes which ee6a5eae took and searched wrongly now stop the sink: a bare number after words, and words after a number in quotes.
Addresses have both mixes and are no quantities, so under names such as `postcode` and `house_no` a field that begins with a string takes anything.
Strings of digits are still taken after words, and a range compares their spellings. To refuse them would stop a sink at any text that happens to be a number.

**Tests.** The stories in `integration/opensearch_mapping_test.go`.

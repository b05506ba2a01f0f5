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

## A string's kind does not depend on the order

That rule let the first string decide what all later ones meant. After `"10"`, the search `kg:>9` found the row, but after `""` and then `"10"` it found nothing, in silence. And an `answer` of `"12"` made a field of numbers, so the next answer, `"yes"`, stopped a sink that ee6a5eae kept running.

For a field with both words and numerals there are only three outcomes: ranges compare spellings, searches for words fail, or the sink stops. We reasoned about these ways out, and ran only the last:

| Option | Why not |
|---|---|
| Make it a field of numbers that ignores words, and have OpenSearch refuse a search for words | A query string is lenient while the default field is `*`, so it finds nothing and gives no error. Any other default field either fails a search for a bare word at the first field of numbers, or leaves fields out |
| Analyse numerals into terms that sort rightly | A `range` query does not analyse its bounds |
| One index for each kind, behind the alias | It would miss nothing, but a key would move between indexes, and external versions protect a key only within one |
| Refuse every numeral after words | Never silent, but any free text that says `12` stops the sink |
| Every string is text | The same in every order, but `amount:>20` misses `"100.25"`, and money is commonly in quotes |
| **The name decides whether a string of digits is a number** | Chosen |

Under the name of a quantity a numeral is a number, and `""` is null. Words there make text with a stricter mark, so a mix is refused in either order, and a field that only ever has `"12 kg"` is not.
Under any other name strings of digits and words are text in every order, as they are in JSON and were in ee6a5eae, and never stop the sink.
Dates had the same fault, since `due:>=2027-02-01` missed a date that followed `"soon"`. That mix is now refused in both orders, where it was in one.

The costs are that a quantity in quotes under a name that we do not know compares by spelling until the user gives it a type, and that under such a name a bare `10` after `"9"` is refused.
An old index with amounts in quotes does not stop the upgrade: all its strings are text, whatever their order, and nearly every index of invoices has some.

## Compared with ee6a5eae

We sent nine sets of values through both builds, and then upgraded the old index. The new build silently missed two kinds of row that the old one found: months such as `"2027-03"`, and times with a named zone. Its copy of OpenSearch's date detection lacked both, and now has them.
Reading the code showed a third. The sink mapped a price of `"$10.50"` as text before an ingest pipeline could make a number of it. In an index with a pipeline, a dynamic template now gives the stricter mark, and only if words are left.

Four ordinary sets stop the new build and not the old: a date after `""`, a date after words, `"12 kg"` as a weight after `""`, and a bare `10` as a `rate` after `"8"`. All but the weight also stop an upgrade.
An empty string says nothing of a field's kind, but OpenSearch makes a field for it, and to leave it out would change the document. So those remain refusals, each with its `PUT`.

## Text takes everything

Those refusals broke programs that had worked, and protected little: a field that refused a bare `10` after `"8"` still took `"10"`, and compared it by its spelling.
So the marks on text are gone, with the list of postal names that excused some fields from them, and an upgrade no longer stops at a field of text. Only a quantity that began with words keeps its mark.

Dates went the other way, since one type can hold all their spellings. We sent each pair through three builds, into OpenSearch 2.19, and searched with a range, or for the word:

| Field | First, second | ee6a5eae | Before | Now |
|---|---|---|---|---|
| `x` | `"2027-01-01 10:00:00"`, `"2027-03-01 10:00:00"` | Misses | Misses | Finds |
| `x` | `"2027-01-01"`, `"20270104"` | Misses | Misses | Finds |
| `x` | `"2027-01-01"`, `""` | Stops | Stops | Finds |
| `x` | `"2027-01-01"`, `1799056800` | Misses | Misses | Stops |
| `x` | `"2027-01-01 10:00:00"`, `"never"` | Finds | Finds | Stops |
| `due` | `""` or `"soon"`, `"2027-03-01"` | Misses | Stops | Finds |
| `x` | `""`, `"2027-03-01"` | Text | Stops | Text |
| `pallets` | `"8"` or `""`, `10` | Text | Stops | Text |
| `pallets` | `"8"`, `"10"` | Text | Text | Text |
| `rate`, which has joined the quantities | `"8"`, `10` | Text | Stops | Finds |
| `weight` | `""`, `"12 kg"` | Finds | Stops | Stops |

*Text* means that the document is taken, and that a range which was meant for numbers or dates does not find it. Each index that ee6a5eae had loaded went on under the new build, with the same answers.

We reasoned about these options, and did not run them:

| Option | Why not |
|---|---|
| Delete the quantities too, so that every string but a date is text | It is the simplest rule, and takes `"12 kg"` after `""`. But `amount:>20` would miss `"100.25"` again, which is far more common, and silent |
| Make no field for `""`, by `dynamic: false` | The user's dynamic templates would no longer apply, and `note.keyword:""` would miss the early documents |
| Make a field of dates of a time that begins with `""` | A later `"10:30"` or `"TBD"` would stop the sink. A keyword takes them, and ISO dates sort rightly as text |
| Keep dates whole in all text, with the `classic` analyzer | It drops words such as `no`, and does not find `123` in `AB-123`. So only a time that begins with words has it |
| Read both seconds and milliseconds | OpenSearch takes the first format that parses, and either parses every number |

## Text without words is marked again

A silent miss is worse than a stop with a way forward, and `""` or `"8"` does not show that a field is meant for words. So such text has its mark again, and refuses a bare number or a date until the user sends the `PUT`.
We saw no small way to make those searches right, for the reason in the second row above. Text that began with words, and the text of an old index, stay unmarked, so no upgrade stops. The README lists what they can miss.
Behind a pipeline the sink cannot know a field's first value, so a dynamic template marks all text there.

## The rule for dates, tried against OpenSearch

We generated 5,792 spellings, and compared `_ignored` and the indexed moment with Go's reading. The sink took 2,690, and OpenSearch 2.19 passed over some 420 of those. It read none as another moment.
They were invented zones, the year 0000 with slashes, and milliseconds with over six decimals or many leading zeros. The sink now refuses them. It already refused 30 February, hour 24, leap seconds and long fractions.
We meant to check zones with `time.LoadLocation`, but Go knows `America/Coyhaique`, and Java 17.0.15 passed over it. So the sink has a fixed list, and the test sends every name in it.

All of this guessing [has since been deleted](opensearch-templates-and-aliases.md#indexes-with-guessed-types), with its tests.

# Omitting and masking fields, and filtering rows

## The problem

Every destination gets the whole value beside the typed columns. So a driver's phone number reached Kafka and OpenSearch although no column named it.

## Options

| For | Option | Result |
|---|---|---|
| Where to withhold | In each destination's encoder | Rejected. Dead letters, errors and every later destination would each need it too |
| | In the capture node | Rejected. The client checks each checkpoint's digest against the whole values |
| | **As the sink reads the feed** | Chosen. Only the pump and the lookup of one key hand out values |
| The language | cel-go | Not tried. A missing field is an error there too, and its trees are harder to rewrite |
| | **expr-lang/expr** | Chosen. It has no dependencies. A rewrite of 20 lines makes missing fields false, and `now()` is off, since a replay must get the same verdict |
| A row that does not match | Always send a delete | Rejected. It needs no previous values, but gives away the keys of withheld rows, and fills a log with deletes |
| | **Delete only if the previous value matched** | Chosen |
| A condition that fails | Count it as false | Rejected. An amount in quotes would drop an invoice in silence |
| | **Make the row a misfit, with the reason in place of its value** | Chosen. Every destination already stops on those or sets them aside |
| A key that fits no table | Send its whole value, since no rule covers it | The first version did. `load/1/draft` then gave away what `load/1` withheld |
| | Apply its neighbour's rules | Rejected. Its fields may have other paths |
| | **Withhold all of its value** | Chosen. A history fills a new table from its dead letters, and could not from these, so there the sink stops |
| Billing's audit | Skip it for such tables | Rejected |
| | **Store the difference between the feed's sums and those of what was written** | Chosen. A lost or repeated change still fails the close, whether or not it was withheld |

YAML reads `where: ! value.private` as a tag and `value.private`, which sent exactly the rows that were to be withheld. The parsed node keeps no sign of the tag, so the file's text is searched for it.

A plain hash of a phone number can be reversed by trying all numbers, so `hash` has a secret. For the same reason a close deletes the digests of whole values.
Those of open periods are in the sink's own tables, as is the digest in a position's history.

**Tests.** `TestWhatIsWithheldAppearsNowhere` searches the files of each real destination, and the sinks' logs.

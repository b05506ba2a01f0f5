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

A plain hash of a phone number can be reversed by trying all numbers, so `hash` has a secret.

## Digests of whole values

A position has digests of its last few seconds' whole values, and so had PostgreSQL's audits and sums of open periods. On a quiet table, a reader who sees the rest of a row could try all 10,000 PINs against one. A test found the stores' own digest in the progress.

| Option | Result |
|---|---|
| Store only the counts | Rejected. A restored cluster with as many other changes would pass, and a bill would be less well proved |
| Have capture nodes encrypt the digests | Rejected. A client that merges shards adds them up itself, and a restored cluster or a standby would need the original's secret |
| Keep a key for each sink in control | Rejected. A restore of control could lose the key, just when the position is needed |
| **Encrypt them with `RANGEFEED_MASK_KEY`** | Chosen. The cost is that `omit`, `keep` and `where` need the secret too |

Histories are sealed where they leave the client and opened where they return to it, so every destination, dead letter and load is covered by one wrapper. One without a tag is read as before.
A fixed pad would not do, since the difference between two stored sums would be one commit's digest. So the pad comes from an HMAC of the digest, which also shows a wrong secret.

**Tests.** `TestWhatIsWithheldAppearsNowhere` searches the files of each real destination, and the sinks' logs.

# A name that does not exist yet

A named consumer came into being at its first acknowledgement. Before that, each feed under the name began at the
present, so a reader that restarted [lost what had been written meanwhile](bugs/a-new-consumer-forgot-where-it-began.md),
and a misspelt name looked just like a quiet feed. This is a matter of meaning and not of speed, so the options were
weighed by cases, and only the last was built.

| Option | A restart before the first ack | A typo | What is wrong with it |
|---|---|---|---|
| Refuse the name with 404 | Loses nothing | Stops at once | Every program that names itself today would fail at its first start, and the API only ever adds |
| The clients acknowledge their starting point | Loses nothing, with our clients | Silent | `curl` and other languages keep the bug |
| The feed acknowledges its starting point | Loses nothing | Reported once | See below |
| **The feed places a provisional hold** | Loses nothing | Reported until the first ack | A typo holds history until it is deleted |

The third was the first guess. An acknowledgement never moves a consumer back, so after a look with `tail --consumer
billing`, the operator's `consumer ack billing <last night>` would have changed nothing, and the night would have been
skipped. Two readers that started together would also have left the name at the later of their two points. And a client
that had to retry its first request would never have heard that it had created anything.

A provisional hold is the earliest point at which any feed has started under the name. A feed can only lower it, and the
first acknowledgement replaces it, wherever that lies above the horizon. "New" then describes the consumer rather than
one request, so retries cannot lose the news.

It costs one write on control for each new name, and one read for each feed that has a name. That read was made before
only without `from`, and it runs beside the two that every feed makes.

Later, an unknown name came to be [refused unless it says where it begins](where-a-new-consumer-begins.md).

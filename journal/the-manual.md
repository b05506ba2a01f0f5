# Writing the manual afresh

## The problem

The manual was accurate, and a newcomer could not follow it. Outside `docs/sinks/` it had 460 KB. A review counted 76 words such as "it", "that" and "one" in each thousand, against 22 in TigerBeetle's guides, and never found the words "for example". Known issues filled 43% of the README. Each round had been told to keep the pages short and to lose no fact, and had met both demands by squeezing sentences.

## The options

| Option | Why it lost, or won |
|---|---|
| Edit each page for clarity | Plain prose takes about half as many bytes again for the same facts, so the manual would have grown to about 700 KB |
| Cut the rare cases | Most of them are limits that still hold, and that somebody paid for with a bug |
| Sort the facts by who needs them | Chosen. A fact stays in the manual if a user must act on it. A fact that explains a mechanism, or that only a misbehaving client meets, moves to the comment of the package that enforces it |

The pages are now ordered by task and not by component. For example, the old runbook had daily tasks, upgrades, alerts and disasters in 55 KB, and is now four pages. The old API page was also the only guide to reading, and is now a guide and a reference.

## The result

| | Before | After |
|---|---|---|
| The README | 12.8 KB | 5.6 KB |
| `docs/`, without the sinks | 460 KB | 205 KB, with new pages of recipes and on Flink |
| `docs/sinks/` | 171 KB | 85 KB, with new pages on workers, reloads and erasure |
| Paragraphs of over 120 words | 39 | 2 |
| "It", "its", "that", "one" and "those" in a thousand words | 64 | 46 |

The aims were 190 and 69 KB. The rest is mostly pages that the aims did not foresee. About 270 KB moved into package comments, and about 45 KB of pages for developers moved beside their code. Nobody new to the product has followed the manual yet.

## What it costs

- The text that moved to package comments was converted, and not rewritten. It is as dense as it was, and its tables became lists.
- A rare refusal, such as one of the rules for lost ids, now has only its remedy in the manual. Its exact conditions are in a package comment.
- The README lists the bugs that can give a wrong answer in its own words, and the test of the marks reads their titles in `docs/known-issues.md`. So nothing fails if a fixed bug stays in the README.
- [The figures that left the manual](figures-at-the-rewrite.md) are kept with their builds.

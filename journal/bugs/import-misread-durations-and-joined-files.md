# Import misread durations and joined files

Files from fastparquet, DuckDB and `cat` showed four things that `rangefeed import` took in silence:

| The file had | It became | Now |
|---|---|---|
| A duration, which fastparquet stores as a TIME | A time of day, so 49 hours was `01:00:00` | A time outside one day is refused |
| An INTERVAL, which has no logical type | Base64 | It is refused |
| The header of a second CSV file | A row. If its columns were in another order, later rows had the wrong names | A row with all of the header's names is refused |
| Two byte order marks | Part of the first column's name | Both are dropped |

Skipping a second header would be more convenient, but it could drop a real row, and would not mend the order of the columns.

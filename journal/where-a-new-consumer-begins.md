# A new consumer, and a new sink, say where they begin

**Problem.** Two defaults lost data and exited with 0. A tester who held the manual to the binary saw both:

- `tail --consumer biling` created the misspelt name at the present. It gave 0 of the 1 change that `billing` had not read, with only a warning.
- A sink with `--from` alone took no snapshot. It had 0 of 2 rows, and closed three periods.

## Names

| Option | Why not |
|---|---|
| Keep the warning | Programs do not read warnings |
| Create a name only with `from` or `snapshot` | Safe, but both apply to every start. A program would need one command line for its first start and another for restarts |
| Begin an unknown name at the horizon | A misspelt name then repeats hours of changes, which a bill counts twice |
| Refuse only if another name exists, or if the keys have had changes | It infers safety from what is missing. A program would work on an empty cluster and fail in production |
| Have each client look the name up first | Three copies of the logic, none for curl, and no client can see that a restore may have lost the name |
| **Refuse an unknown name, and add `if_new`** | Chosen |

The capture node decides, in `serve/ifnew.go`. The first samples use `if_new=snapshot`, under which even a misspelt name lacks no row.
`if_new=now` is the old behaviour, asked for by name. A restored cluster still refuses it.

A name that began a snapshot and has not acknowledged it gets the snapshot again, at the same timestamp. If the horizon has passed that timestamp, the name gets `resume_too_old`.
A fresh snapshot would leave the rows of the first one that had been deleted since.

gRPC ignores unknown fields, so an older node would have begun at the present in silence. The Go client therefore sets `snapshot_only` with `if_new`, which an older node refuses.
That also has one node settle the start for all shards. It costs a second connection at each start.

**Cost.** A program that relied on the old default fails at its first start on a new cluster, with an error that names the cure. Names that exist are not affected.

## Sinks

Demanding `--snapshot` or `--snapshot=false` beside `--from` would have stopped the command lines of running sinks, or needed a look at the destination first.
So the default is now the same with and without `--from`: a snapshot. That deleted a condition. It costs a load to those who did not want one, and they say `--snapshot=false`.

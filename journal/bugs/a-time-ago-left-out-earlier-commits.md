# A time ago left out earlier commits

**Found by** a tester of the sinks.

**Symptom.** Soon after a restart of control, `sink parquet --until -1ms` exited with 0 and lacked a commit that had been confirmed 0.2 s before it began. The next batch had it.

**Cause.** A time ago was counted from this machine's clock. A new oracle's timestamps are up to a second ahead of that.

**Fix.** A command takes a fresh timestamp, counts back from both that and its own clock, and takes the reading that gives or keeps more.
The first fix covered only `--until` of `tail` and the sinks. These are all the places that read a time ago. The API and the libraries take none.

| Flag | What went wrong | Reading |
|---|---|---|
| `--until` of `tail`, the sinks and `audit` | With timestamps ahead, it left out confirmed commits | The later |
| `--from` of the same | With this machine's clock ahead, it skipped changes | The earlier |
| `gc --horizon` | With that clock ahead, `--force` collected history that was meant to stay | The earlier |
| `--discard-until`, `--discards-repeated`, `--topics-checked` | With that clock ahead, they gave up or vouched for more than was meant | The earlier |
| `restore --at` and `--backup`, `backup prune --keep-since` | Nothing that we could mend, since they have no original to ask | This machine's |

`audit` and `gc` speak only to control, which gave a consumer's certificate no timestamp. So control has `GET /v1/clock`. It is not `/v1/now`, which promises more after a cold start. With an earlier release's control they keep this machine's clock.

**Other options.** To count both ends from the cluster's present would keep an interval's width, and `--from -1m --until -1m` empty. But a new oracle jumps ahead, so `--from -1s` would then skip a commit of half a second ago.
And `--until` would end quietly at a demoted cluster's fixed present.

**Cost.** One call at the start. An interval is wider than asked by that call's time, and by the difference between the clocks. If the command must wait for the cluster, its end moves later by that wait.

**Tests.** `TestABatchUntilAMomentAgoHasEarlierCommitsThoughTheOracleIsAhead` and `TestATimeAgoLeavesNothingOutWhicheverClockIsAhead`.

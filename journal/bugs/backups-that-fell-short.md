# Backups that fell short

Each of these left less to restore than the operator had reason to expect. The first four have their tests in `internal/archive/short_test.go`.

| Symptom | Fix |
|---|---|
| One partition of a log had stopped an hour ago. `backup check` found no problem, and a restore ended there with success | Another partition that is a whole segment and a minute further makes both fail, and `--at` accepts the loss. The time alone would refuse sinks with a long `--interval`, and the segment alone those with a short one |
| A log's last segments were missing, and only their data files were left. Nothing noticed | A sink writes the data of segment N+1 only after segment N, so those files prove the loss. If the sink goes on from the shortened log, the error lasts until its numbers have passed those files, or they are removed |
| `prune --keep 2` counted a backup with a damaged manifest, and left one that could be restored | Only complete backups count |
| `prune` removed a damaged segment that the oldest backup needed, with its data, so a copy of that segment could no longer mend the log | It stops at the last segment that is known to end at or before the backup |
| Just after a restore, a log and a backup were started together, and the log began 25 ms after the backup | The log's head start of ten seconds overlapped the declared loss, and was dropped whole. It is now halved until the cluster accepts it |

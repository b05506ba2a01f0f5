# Seeing how a sink is doing

## The problem

We ran the sinks as an operator would. A sink's fatal error showed only in its own log, on whichever machine it ran.
And a healthy hourly sink fired `RangefeedConsumerBehind` for 40 minutes of each hour and was red on the page, since the
cluster knew its lag but not its interval. So did `NAME.periods`, the hold with which the PostgreSQL sink closes hours.

## Where the state lives

| Option | Why not |
|---|---|
| Scrape each sink's `--metrics-listen` | The error that matters comes from a process that has exited. It also does nothing for `status` or the page |
| Send it with the feed's request, and let capture pass it on with its list of readers | That list is in memory, and a sink that cannot reach its destination opens no feed |
| Keep it in the consumer's hold | A sink with a wrong password has no hold yet. And 4,096 holds with an error each pass etcd's 1.5 MiB for one write, which would stop acknowledgements and the horizon |
| **A record of its own in control** | Chosen. It survives the sink and a restart of control, and every control node shows it |

We built only the last: the others fail on what they cannot do, and no measurement would change that. It costs one
small write in etcd for each sink every five seconds, beside the one each second that its acknowledgement makes.

## What the first design missed

- **A supervisor hides the failure.** Restarted every ten seconds, a failing sink is `running` for moments, and knows
  nothing of the error that ended its last life. So control keeps the last error until there is another, and the alert
  also holds while that error is under two minutes old.
- **The loser of a takeover speaks last.** Its "stopped" would replace the state of its successor, so control takes
  that word only from the process that it is showing.
- **Allowing the interval was not enough.** [A restart made an hourly sink two hours late](bugs/restart-put-off-an-hourly-commit.md).
- **A snapshot is not lag.** The checkpoint stands still while one loads, for hours at 90 TB. It counts as overdue only
  once the sink has fallen silent or failed. `RangefeedHoldLapsing` applies all along.

A new PostgreSQL sink's hold waits for the rest of one period and the whole of the next, so that hold is allowed two.
An audit that keeps failing shows sooner, as the sink's last error.

## The test

It cannot wait for an hour. It starts real hourly sinks from 45 minutes ago, checks that the real Prometheus sees lags of over
40 minutes, and demands that no alert is even pending. A plain consumer at the same timestamp must raise one.

# A repeated flag kept its last value

**Symptom.** `sink postgres --prefix load/ --prefix invoice/` copied no loads, exited 0 and passed its audits.

**Cause.** pflag lets each value of a flag overwrite the one before. That held for every flag of every verb. Going
through them all found more values that were accepted and then ignored: `--peer-listen` without `--peers`,
`kv scan a --prefix b`, `kv put k 1 k 2`, `range move --to 0`, `tail --consumer ""`, `up --log-level`, a sink's `--from` on a
destination that began elsewhere, and
`bench --stores` beside `--control`.

**Fix.** `--prefix` keeps every value. For the rest, the command line is parsed a second time, only to count, and a
flag that is not marked as repeatable may appear once. A new flag is therefore strict unless its author says
otherwise. Wrapping each flag's value would have done too, but pflag chooses how to print a default by the value's
type, so the help would have changed. A flag with no effect is refused, or named in a warning.

**Tests.** `TestEveryFlagOfEveryVerbRefusesASecondValueOrKeepsBoth`, `TestEveryVerbRefusesArgumentsThatItDoesNotTake`,
`TestValuesThatWouldBeIgnoredAreBadUsage`, `TestIdleFlagsOfTheLabAreNamed`, `TestTwinsThatAreIgnoredAreNamed`,
`TestBoundsThatStoredProgressOverridesAreNamed`.

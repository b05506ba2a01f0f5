# An upgraded webhook could start without its previous values

**Found by** a tester of the sinks.

**Symptom.** A sink that `d2c6d7c4` had run with `--before` started without it, and its updates looked like new keys.

**Cause.** That release recorded no such flag, and we took the missing record for "no".

**Fix.** An outbox now says yes, no or nothing. With nothing, the sink sends previous values until the flag is given either way. Endpoints are told to ignore fields that they do not know.

**What was rejected.** Looking for a previous value in the last batch fails for an idle sink, whose last batch is a checkpoint. Refusing the start would stop every sink that never had the flag.

**Cost.** Such a sink's events are larger until it has had `--before=false`.

**Test.** `TestAnEarlierReleasesWebhookSendsPreviousValuesUntilItIsToldNotTo`.

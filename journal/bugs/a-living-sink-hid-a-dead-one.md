# A living sink hid a dead one of the same name

**Symptom.** With one `--name` on two databases, `status` showed `running` after one of them had died. They also moved each other's hold.

**Cause.** Control knew a sink only by its name.

**Fix.** The progress has a random id of the destination. Control refuses the name to any other, and a sink asks before it acknowledges anything.

**Test.** `TestBilling/NameIsOneDatabases`, and `TestNameIsOneDestinationsAndItsLettersOutlastARestart`.

# Anybody who reached a store could use its files and its rights in S3

**Found by** an outside tester, in the manual.

**How it showed.** Without TLS, any caller could name the path or S3 endpoint to which a store wrote a backup, or from which it read one.

**Cause.** Every caller is an admin without certificates, and the location came only from the call.

**Fix.** A store with `--insecure` uses only locations within its own `--backups`, at its own `--s3-endpoint`.
A store that listens only on loopback still trusts every program on its machine, unless it has `--backups`. That part is open.

**Cost.** A cluster with `--insecure` needs the flag before its next backup or restore.

**Test.** `TestAStoreThatAnybodyCanReachUsesOnlyTheLocationsThatItWasGiven`.

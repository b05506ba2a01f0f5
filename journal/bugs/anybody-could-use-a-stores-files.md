# Anybody who reached a store could use its files and its rights in S3

**Found by** an outside tester, in the manual.

**How it showed.** Without TLS, any caller could name the path or S3 endpoint to which a store wrote a backup, or from which it read one.

**Cause.** Every caller is an admin without certificates, and the location came only from the call.

**Fix.** A store with `--insecure` uses only locations within its own `--backups`, at its own `--s3-endpoint`.
A store on loopback without that flag asks the kernel who has opened the caller's socket, and takes locations only from root and its own user. Those have its files and its rights anyway.
A closed socket is listed as root's, so it does not count.

Requiring `--backups` on loopback too would have broken the manual's first backup. A secret in the store's directory would have needed each command to find those directories.

**Cost.** A cluster with `--insecure` needs the flag before its next backup or restore. So does one on loopback that another user backs up, or that is not on Linux. A proxy counts as the user who runs it.

**Test.** `TestAStoreThatAnybodyCanReachUsesOnlyTheLocationsThatItWasGiven` and `TestOnlyTheStoresOwnUsersChooseItsLocations`.

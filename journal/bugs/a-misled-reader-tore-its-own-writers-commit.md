# A misled reader tore a commit of its own process

**Symptom.** Found in review. An impostor with another certificate took a lock with a victim's start and a primary of its own. A reader in the victim's process met it, asked that primary, and sent `ResolveLock` for the start.
The store then rolled back a secondary of an acknowledged commit, or committed the victim's primary before its last prewrite, or committed its lock with a primary that the impostor had taken.

**Cause.** The reader has the victim's certificate and host, so the store took its word as the writer's own. But `ResolveLock` only passes on what a client has heard, and TiKV's clients remember a fate by the start alone.

**Fix.** `ResolveLock` is nobody's own word. It ends a secondary only as a push has found its primary to have ended, or together with the rollback of that primary. It never commits a primary.

**Cost.** A reader that resolves a lock of its own process waits for a tick and a push, as every other reader already did. A misled reader gets an error.

**Tests.** `replica/misled_resolver_test.go`.

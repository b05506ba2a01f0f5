# The systemd units never restarted a crash

**Symptom.** A store that ran out of memory stayed down. Any panic that hit two replicas would have stopped the feed until a person came.

**Cause.** Go exits with 2 on a panic or a fatal error. That is also our code for bad usage, which both units are told not to restart.

**Fix.** `main` sets the traceback to `crash`, so a sink ends by SIGABRT under any supervisor, and its unit turns core files off. A node's unit restarts it whatever its exit code.

**An attempt that failed.** Nodes ended by SIGABRT too at first. But Go then prints every goroutine, a few bytes at a time, while the process stands still with its sockets open.
On a busy machine a panic took 0.8 s with 5,000 goroutines and 6 s with 40,000, and wrote 68 MB. Without that setting it takes 20 ms. A fatal error of the runtime prints them all in any case.

**Cost.** A node with a mistake in its flags is started again every second. The first process of a container cannot end itself by a signal, and still exits
with 2, so a sink there needs `--init`. We have run neither systemd nor Docker.

**Tests.** `TestTheUnitsRestartAProcessThatHasCrashed` in `internal/lab/conformance`, and `TestAPanicEndsANodeWithoutPrintingEveryGoroutine` in `cmd/rangefeed`.

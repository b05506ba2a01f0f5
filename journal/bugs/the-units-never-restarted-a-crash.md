# The systemd units never restarted a crash

**Symptom.** A store that ran out of memory stayed down. Any panic that hit two replicas would have stopped the feed until a person came.

**Cause.** Go exits with 2 on a panic or a fatal error. That is also our code for bad usage, which both units are told not to restart.

**Fix.** `main` sets the traceback to `crash`, so the process ends by SIGABRT under any supervisor. The units turn core files off.

**Cost.** A crash prints the stacks of all goroutines. The first process of a container cannot end itself by a signal, and still exits
with 2, so the Docker command has `--init`. We have run neither systemd nor Docker.

**Test.** `TestTheUnitsRestartAProcessThatHasCrashed` in `internal/lab/conformance`.

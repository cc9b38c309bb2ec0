# Near the process limit a script did not start

It was found while reproducing a documented delay. With fewer than three free tasks under `ulimit -u` or `pids.max`, the Go runtime of `record` aborted with `newosproc`. The script did not run, and the run had no gap.
`record` had checked only the limit, and not how much of it other processes used.

It now creates five idle threads before the runtime starts. If that fails, the script runs unrecorded with a refusal. Another process can still take the tasks in between.

The delay was real too: without a free task, `record` wrote the refusal itself, and waited without bound for a hung disk. It now skips the disk if the copy in `/run` has been written and the agent's socket exists, and prints its warning that the refusal may be lost.
If the agent is down as well, it still waits, since the refusal would otherwise not survive a reboot.

Tests: `TestCommandRunsNearTheProcessLimit` and `TestHungDiskDoesNotDelayCommandAtTheProcessLimit`.

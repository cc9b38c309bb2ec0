# What noticed a process's death could precede its cause

- **Found by:** An independent test of a fleet, also as `group-kill-without-edge` and `sigpipe-death-without-edge`.
- **Cause:** The edges from the end of a process start at its last entry, which precedes a fatal signal. A kill of a group named no process.
- **Fix:** The kill gets its own edges to the next lock holder, the reader of the end and the check of the PID. A group stands for its leader and that one's descendants. A first attempt took the whole script, and a tester showed false edges from another `timeout` in it (`TestGroupKillDoesNotEndAnotherGroup`). The close behind a `SIGPIPE` precedes the parent's wait.
- **Test:** The cases `killed-*` and `sigpipe` of `TestReplayKeepsTheOrderOfLocalChannels`.
- **Later finds of that tester:** A sibling that had joined the group was then missed, so `setpgid` and `setsid` are now followed. And a kill released files that its victim had never locked.
  Stopping at a process's own group then lost the deaths by `PR_SET_PDEATHSIG`, so the groups of its ancestors still count.

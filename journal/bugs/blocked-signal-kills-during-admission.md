# A blocked SIGTERM killed a command during its admission

A review of the shim's assumptions found it. The Go runtime unblocks `SIGTERM`, `SIGINT` and `SIGHUP`, and it discarded real-time signals, while `record` waited for the agent.

Real-time signals now get their inherited action too. `record` collects a signal that its caller had blocked, and makes it pending again before the exec.
That was replaced by [a fix for the whole start](signal-lost-while-runtime-starts.md).

Test: `TestBlockedOrRealTimeSignalDuringAdmissionActsAsNatively`.

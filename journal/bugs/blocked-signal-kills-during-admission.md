# A blocked SIGTERM killed a command during its admission

A review of the shim's assumptions found it. The Go runtime unblocks `SIGTERM`, `SIGINT` and `SIGHUP`, and it discarded real-time signals, while `record` waited for the agent.

Real-time signals now get their inherited action too. `record` collects a signal that its caller had blocked, and makes it pending again before the exec.
A signal in the first milliseconds, before the runtime has started, still gets the runtime's action, and a blocked one in the instant before the exec is lost.

Test: `TestBlockedOrRealTimeSignalDuringAdmissionActsAsNatively`.

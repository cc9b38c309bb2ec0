# A process that got no core to start was reported as diverged

- **Found by:** A review of the watchdog. It was shown in a unit test only.
- **Cause:** Its PID is unknown until it has run, so its wait for a core counted as a stall.
- **Fix:** That wait has its own limit of 30 stall timeouts, and is an error of the sandbox.
- **Test:** `TestProcessThatHasNotRunIsNoDivergence`.

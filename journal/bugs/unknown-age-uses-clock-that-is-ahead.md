# `ls` showed an expiry by a host's clock that was ahead

- **Found by:** an intermittent failure of `TestListedRetentionSimulation`, whose events lie 26 years ahead of its simulated clock. A run was gone 26 years before its listed expiry.
- **Cause, from reading:** if the query for a run's age failed, or the run had just expired, the listing used the time of its last event. Release 0.3.0 has the same code.
- **Fix:** a run of unknown age whose end lies in the future is shown as due.
- **Test:** `TestRunOfUnknownAgeIsNotDatedByAClockThatIsAhead`.

# Output of two scripts appeared against a recorded edge

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** A write waited for a slower process of its script, while its gates were already open for other scripts.
- **Fix:** A write that is held back also holds the later writes of other scripts. Scripts on different workers are not covered.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.
- **Failed attempt:** Releasing held writes by the clock alone reversed lines of two hosts, as a second tester found. They keep their order of arrival, and the clock
  decides only where one overtakes another of its own script (`TestHeldOutputKeepsTheOrderOfItsGates`).

# Output of two scripts appeared against a recorded edge

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** A write waited for a slower process of its script, while its gates were already open for other scripts.
- **Fix:** A write that is held back also holds the later writes of other scripts, by the common clock. Scripts on different workers are not covered.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.

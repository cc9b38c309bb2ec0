# A TCP Fast Open connection had no edges

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** A send with `MSG_FASTOPEN` did not count as a connect.
- **Fix:** The descriptor table and the index treat it as one.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.

# A flock that a child inherited counted as released by the parent

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** Only a child that itself called `flock` counted as a holder.
- **Fix:** The next `flock` of the file follows the close of each process that inherited the locked description. Decoding the family together was rejected,
  since every `flock FILE COMMAND` would then keep a run from being indexed in periods.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.

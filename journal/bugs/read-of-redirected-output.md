# A read of another script's redirected output had no edge

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** Writes to standard streams were dropped, so that scripts that share a log stay unordered.
- **Fix:** They now precede the later reads of that file, and still no other write.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.

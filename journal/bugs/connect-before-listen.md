# A connect was replayed before the listen

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** Only connect and accept were linked.
- **Fix:** `listen_connect` links the listen to the Exit of the connect, also if nothing accepts it.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.

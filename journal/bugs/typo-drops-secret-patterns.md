# A mistake in the file of a running store dropped its later patterns

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** The webhook got a secret that a pattern had masked before a key was misspelled.
- **Cause:** For an invalid file, the store fell back to the patterns with which it had started.
- **Fix:** It reads the table `secrets` by itself.
- **Cost:** While a file with patterns is not valid TOML, reports wait, as in 0.5.0.
- **Test:** `TestMistakeInTheFileOfARunningStoreStopsNoReport`.

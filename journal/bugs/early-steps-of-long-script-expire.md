# The steps of a script counted as its repetitions

- **Found by:** Independent test of the client.
- **Symptom:** A script that outlasted the retention period lost the early ones of several equal `sudo` commands.
- **Cause:** A step in a stream of its own was a start of its own.
- **Fix:** The streams of a step belong to the start of its script, and only scripts can repeat.
- **Cost:** Summary version 8.
- **Test:** `TestStepsOfALongScriptAreNoRepetitions`.

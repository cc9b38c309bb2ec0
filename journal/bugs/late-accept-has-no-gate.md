# The recorded edge into a poll had no gate if the accept came late

- **Found by:** An independent test of order in long runs. A regression from 0.4.0.
- **Symptom:** A server that accepted 20 s after its `select` reacted before the client connected, with exit status 0.
- **Cause:** Only the accept shows which connect woke the poll. The substitute of the earlier period was inferred, and needed the estimated clocks to put the connect first.
- **Fix:** The poll follows every connect or datagram that may precede it within the clock error, by [provisional edges](../late-evidence.md) that also apply with `--no-inferred`. A connect follows its listen likewise.
- **Cost:** A poll can wait for a connect that came up to the clock error after it.
- **Test:** `TestDividingARunChangesNoAnswer/pair`.

# Undecoded requests within the clock error had no edge

- **Found by:** Independent test of the connectors.
- **Symptom:** A read on a second host replayed before the write that it showed.
- **Cause:** Requests that overlapped only by the clock error were skipped.
- **Fix:** They get a guess by the estimated times, as overlapping ones do.
- **Test:** `TestTimingNeedsMoreThanClockError`.
- **Cost:** More guesses between hosts.

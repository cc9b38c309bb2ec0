# `why` said that a replay halts which does not

- **Found by:** An independent test of `why`.
- **Symptom:** After SQLite in WAL mode, `why` gave no replay command.
- **Cause:** It had its own list of the gaps that halt.
- **Fix:** It reads the event of each such gap, and asks `IsGapApproximated`.
- **Test:** `TestApproximatedGapKeepsTheReplayCommand`.
- **Cost:** One more read of a process that has such a gap.

# A script that ended with `exec sudo` during an overflow was listed as `failed`

- **Found by:** Independent test of the core.
- **Symptom:** The script had exited with 0 and `ps` showed an unknown status, but `ls` and `why` reported a failure.
- **Cause:** A recorded process that ends without a status counts as killed. The overflow had dropped the event that marks an unrecorded program.
- **Fix:** The shim also marks such a program in its chunk header. If the event was dropped and the status is unknown, the agent adds a gap of unknown size, so the state is `unknown`.
- **Rejected:** Taking every end without a status after an overflow for unknown. A script that was killed then would no longer keep the other side of its race.
- **Cost:** One more value of a field in the ring, which an earlier agent treats as before. Saved runs keep their state.
- **Test:** `TestUnrecordedExecInOverflowEndsWithGapOfUnknownSize`.

# A prepared recording hid the failure of a script whose agent was paused

- **Found by:** An independent test of replay.
- **Symptom:** `replay -p job2 --from failure` cut at the failure of another script, and exited with 0, while the failure of `job2` waited in its ring.
- **Cause:** The outline that shows what a prepared recording lacks took every stream for live. A new seal waits for a heartbeat.
- **Fix:** The outline waits likewise, for the streams of the selected scripts that still run. If one stays silent, the command seals anew, which marks the gap.
- **Cost:** A command that selects a running script takes at least the 0.5 s of a seal to choose its recording, and 2 s more if that script's host is silent.
- **Test:** `TestSharedRecordingNeedsAHeartbeatOfEachSelectedScript`.

# `ls` and `why` disagreed on whether a script had failed

- **Found by:** A review of the design.
- **Symptom:** For a script that was killed while the agent was down, `ls` said `failed`, and `why` "No script is known to have failed".
- **Cause:** Each had its own rule for an unknown wait status.
- **Fix:** Both, and the page, use `recording.GetOutcome`.
- **Test:** `TestKilledScriptWithoutAStatusHasFailed`.
- **Cost:** None known.

# A checkpoint of a running script lacked its blocked processes

- **Found by:** An independent test of replay.
- **Symptom:** `replay --from` halted at an `overflow` gap that the recording did not have, and left out a wrapper shell.
- **Cause:** A blocked process has reached the end of its recording so far, and the checkpoint skipped every process at a gap.
- **Fix:** Such a process is saved inside its pending call. A stored checkpoint that lacks a live process without a gap is passed over, which also covers those
  of earlier releases.
- **Test:** `TestCheckpointOfRunningScriptHasItsBlockedProcess`.
- **Failed attempt:** A process that was computing made the command fail, as a second tester found. It cannot be saved, so that time now gets no checkpoint.

# A poll after the socket's own shutdown closed a cycle

- **Found by:** An independent test of the core.
- **Symptom:** The run was refused with "recorded edges form a cycle".
- **Cause:** The poll was taken to announce the peer's next send.
- **Fix:** A final poll after a shutdown or a connection error announces no data.
- **Test:** `TestPollAfterOwnShutdownAnnouncesNoData`.

# `why` named the sender of a handled signal as the killer

- **Found by:** An independent test of `why`.
- **Symptom:** A script that had sent `SIGHUP` "sent it a signal" before an unrecorded `SIGKILL`.
- **Cause:** The last edge of any signal was taken.
- **Fix:** The signal of the call must be that of the wait status.
- **Test:** `TestOnlyTheSenderOfTheFatalSignalIsNamed`.
- **Cost:** None known.

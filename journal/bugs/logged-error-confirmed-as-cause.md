# `why` confirmed an error because the message had its words

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** An error was `confirmed` that the script had only logged before an unrelated exit. So were an ignored status 500 before "VLAN 500 is reserved" (number-in-message-confirms-http-error), and an ignored `EACCES` before a peer's "permission denied" (errno-text-confirms-unrelated-call).
- **Cause:** Three rules of the ranking table granted the label, and one needed only words in common.
- **Fix:** Only `isConfirmed` grants it. An error needs a passing replay, a signal during the wait, or an uncaught exception that the call raised. A status code or the text of an errno counts as quoted only if no argument, reply or file of the script has it too.
- **Test:** `TestWordsOfAMessageConfirmNothing` and `TestLoggedErrorBeforeAnUnrelatedExitIsNotConfirmed`.
- **Cost:** An error that a script prints itself is only `consistent` where no replay can test it, as inside TLS.

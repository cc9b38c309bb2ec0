# A reader thread shifted replies by one command

- **Found by:** A tester.
- **Symptom:** `history` showed a command with the reply to the next. The TLS of Java's `HttpClient` was not recognized.
- **Cause:** Decoders got chunks in the order of their Exits, and the reader can record its Exit before the sender.
- **Fix:** What a socket transfers during a send is deferred to the Exit of that send.
- **Test:** `TestReplyBeforeTheExitOfItsSendKeepsItsRequest`.
- **Cost:** A copy of each such chunk, at most 256 for a send. The last undecoded request stays `unknown` if the process ends while its reader waits.

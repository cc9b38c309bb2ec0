# A reboot removed the edges of all datagrams to its host

- **Found by:** A tester.
- **Symptom:** The receive replayed before the send if the run had scripts from two boots of the receiving host.
- **Cause:** Two boots counted as two hosts with one address, so the send had no destination.
- **Fix:** A datagram goes to the last boot that had started a script by then.
- **Test:** `TestDatagramReachesAHostThatRebootsLater`.
- **Cost:** A conversion of the time for each datagram. An address that a host gains after its scripts have started is still unknown.

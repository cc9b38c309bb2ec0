# Requests on passed connections were listed at each other's server

- **Found by:** A tester, before a release.
- **Symptom:** Two clients of one broker received their sockets out of order, and `history` swapped their servers.
- **Cause:** All connections to one path were one queue of passed descriptors.
- **Fix:** Each client and direction has its own. Descriptors in flight on several connections of one client stay undecoded.
- **Test:** `TestPassedSocketKeepsItsServerIfClientsReceiveOutOfOrder`.
- **Cost:** None measured.

# Each signal during a receive added guessed edges

- **Found by:** The fault scenarios, before a release.
- **Symptom:** 850 false `peer_order` edges moved 19 better ones to the reply.
- **Cause:** `ERESTARTSYS` was taken for a failure of the peer.
- **Fix:** It is ignored like `EINTR`.
- **Test:** `TestRestartedReceiveIsNoFailure`.
- **Cost:** None.

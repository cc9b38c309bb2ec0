# A repeated connect on one socket was refused as a cycle

- **Found by:** An independent test of replay.
- **Symptom:** A client that retried `connect_ex` until a server on another host listened could not be replayed.
- **Cause:** Only the first connect of a socket counted. The poll of the refused attempt was then taken to announce the server's reply.
- **Fix:** Each new attempt replaces the connect and forgets earlier polls and errors.
- **Test:** `TestPollOfRefusedConnectAnnouncesNoData`.

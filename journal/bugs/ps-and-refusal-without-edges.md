# A refused connect, and the EPIPE from an idle reader, had no edge

- **Found by:** An independent test of a fleet.
- **Cause:** No rule led from the close of a listener, and a FIFO's reader counted only if it had read.
- **Fix:** Both have `close_eof` edges. `ps` stays open: it sees only that a listing of `/proc` lacks a PID.
- **Test:** The cases `refused-connect` and `sigpipe` of `TestReplayKeepsTheOrderOfLocalChannels`.

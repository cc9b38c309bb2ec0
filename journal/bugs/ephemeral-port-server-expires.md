# A server that bound port 0 expired although its client failed

- **Found by:** Independent test of the core.
- **Symptom:** A UDP server, or a TCP server that had accepted nothing, was not kept with its failed client.
- **Cause:** Only the port in the argument of `bind` counted.
- **Fix:** The local port of `listen` counts, and so does the result of `getsockname` after a `bind` to port 0. Two servers that got the same port do not match.
- **Rejected:** Counting the result of every `bind`: a poller that chooses its source address would exceed 8,192 uses, and then match every run.
- **Test:** `TestEphemeralPortOfAServerIsBound`.

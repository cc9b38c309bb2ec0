# A worker that its peers could not reach ended the replay

- **Found by:** An independent test of replay.
- **Symptom:** A healthy worker was dropped, and the replay then ended with status 4.
- **Cause:** The sender of a counter failed, so the coordinator dropped the sender. It took the second such report for an error of the replay.
- **Fix:** The unreachable worker is dropped, or the sender if it was in such a pair before. Such a report never ends the replay.
- **Test:** `TestWorkerThatPeersCannotReachIsDropped` covers the choice. The partition itself was checked in network namespaces.

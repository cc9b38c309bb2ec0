# Open: `lost-reconnection-keeps-peer`

- **Found by:** a review of [the fix for overflows](gap-keeps-stale-descriptors.md).
- **Symptom:** if a `data_loss` gap hides a reconnection, later requests keep the previous peer.
- **Cause:** the shim does not know of such a gap, so it describes no descriptor after it.
- **Fix:** none was built. The saved events are the same with and without a reconnection. Forgetting all peers at such a gap would remove the requests of every connection that did survive it.
- **Test:** `TestPeerIsUnknownAfterLostEvents` is expected to fail.

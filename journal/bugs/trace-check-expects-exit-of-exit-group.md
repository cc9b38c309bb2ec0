# The trace check expected `exit_group` to return

- **Found by:** The fault scenarios `add-group` and `retention`: "line N does not precede line 4294967295".
- **Cause:** The check was wrong. It compared each edge with the exit of its target. A `peer_order` edge can end at the `exit_group` that closes a connection, which has no exit. The replay had honored its gate.
- **Fix:** If no trace has the exit and the gate is the target's entry, the source must precede that entry.
- **Test:** `TestAccessThatNeverReturnsIsGatedAtItsEntry`.
- **Cost:** A trace that ends exactly at the entry of its process's last gated access is no longer reported as truncated.

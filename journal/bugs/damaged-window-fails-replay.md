# A damaged window of the index failed every replay of its run

- **Found by:** Changing bytes in the windows and checkpoints on all three stores.
- **Symptom:** `edges` and `replay` exited with 4, also after a restart, although `verify` passed.
- **Cause:** A command built the index itself only if a window was missing or had the wrong hash, and not if the stores reported the damage.
- **Fix:** That answer counts as a lost chunk too. A store that is unavailable still does not.
- **Test:** `TestWindowThatIsDamagedOnAllStoresCountsAsLost`.

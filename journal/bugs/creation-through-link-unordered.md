# A file that was created through a symbolic link had no edge to its stat

- **Found by:** A review of the documented limits. Two scripts that both named `link/flag` replayed in reverse.
- **Cause:** An open is keyed by its resolved path, and a `stat` by the path that it was given.
- **Fix:** An open that may create its file also writes the unresolved path, for ordering only. Two different spellings remain unordered.
- **Test:** `TestReplayKeepsTheOrderOfLocalChannels/created-through-link`.

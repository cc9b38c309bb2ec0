# `--until` did not stop at an access that never returned

- **Found by:** independent tests of replay and of the clients.
- **How it showed:** with the exec of a setuid program as its target, the whole run replayed.
- **Cause:** only an Exit or an `exit_group` completed an access.
- **Fix:** the command looks for the Exit first. An access without one completes at its Entry.
- **Test:** `TestUntilStopsAtAccessWithoutExit`.
- **Cost:** one more read of the process's events from that access on.

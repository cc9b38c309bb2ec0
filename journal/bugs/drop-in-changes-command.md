# The drop-in for systemd changed or stopped some services

- **Found by:** Comparing the commands that `systemd-analyze` reports before and after the generator, and then reading the generator.
- **Cause:** The parser keeps a comment within a continued line. `record` searches the service's `PATH`, and systemd a fixed one. Under `RootDirectory=` the binary is absent. A drop-in that sorts later replaced the command silently.
- **Fix:** Comments are removed first, and the generator resolves the program. In the other cases it leaves the service unchanged and logs the reason.
- **Tests:** `TestDropInStartsTheSameProgramOrIsRefused`.

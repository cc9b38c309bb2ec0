# An edited offset of sendfile was reported as reproduced

- **Found by:** a lead of an independent test of replay.
- **How it showed:** with `--source`, a script that sent another part of a file gave `reproduced`.
- **Cause:** the offset is passed through a pointer, and is not in the recorded call.
- **Fix:** the offsets of `sendfile` and `splice` are compared with those of the unedited script.
- **Test:** `TestEditOfUnrecordedArgumentDiverges` in `replay`.

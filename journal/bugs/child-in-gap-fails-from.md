# Reading from an event inside a gap failed

- **Found by:** an independent test of recording and checkpoints.
- **How it showed:** `replay --from` and `checkpoint` failed with "the pack has no block" if a child ended in a gap. `checkpoint` also saved nothing before a gap that had no checkpoint.
- **Cause:** a seek dropped the gap that contained its target.
- **Fix:** the reader starts at that gap. A child without a checkpoint is also compared with its own ancestor's checkpoint, and no longer with the latest of the script, which could hide that it was left out.
- **Test:** `gaps_test.go` in `test/daemons`.

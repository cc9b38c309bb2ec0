# A rename failed in the sandbox of check, and not on the machine

- **Found by:** an independent test of the commands for on-call engineers. A review found the empty directory.
- **Symptom:** `still_fails` for `mktemp` and `mv`, and for the rename of a directory. A directory whose overlay could not be mounted was silently empty.
- **Cause:** each top-level directory is an overlay, and an overlay cannot rename a directory of its lower layer. A user namespace permits no single overlay of the root.
- **Fix:** if the machine has both paths on one mount, the supervisor moves the files within the step of the call. An open file, a hard link or the use of an empty directory makes the verdict `inconclusive`, with the reason.
- **Test:** `TestRenameWithinOneMountOfTheMachineIsAtomic`.

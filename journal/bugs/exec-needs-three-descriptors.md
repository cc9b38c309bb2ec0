# A program of a user other than root ran unrecorded with two free descriptors

- **Found by:** an independent test of the change that gives such programs their `/proc/PID/exe`.
- **How it showed:** the program ran normally, after an `unsupported_call` gap. Earlier releases had recorded it.
- **Cause:** that user's exec needs a descriptor for a copy of the shim, besides those of the program and the ring.
- **Fix:** if the copy fails with `EMFILE`, the shim closes the ring and passes its path instead. The next shim opens it with the descriptor that the exec has freed.
- **Test:** `TestExecOfOtherUserIsRecordedWithTwoFreeDescriptors`.

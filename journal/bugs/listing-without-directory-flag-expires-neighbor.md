# The creator of a file expired although `tar` had missed it

- **Found by:** Independent test of the core.
- **Symptom:** A job archived a directory before another script created a file in it, and failed. The creator expired.
- **Cause:** Only an open with `O_DIRECTORY` counted as a listing, and GNU `tar` does not pass it.
- **Fix:** `getdents` and `getdents64` count as a listing of the file behind their descriptor.
- **Test:** `TestListingNeedsNoDirectoryFlag`.

# A program that its script replaced was not saved

**Found by** independent test of the core.

**How it showed.** `./tool; mv tool tool.old` left a gap at which replay halted.

**Cause.** The agent opened a mapped file by its path, up to 40 ms later.

**Fix.** The agent keeps the file that the shim sends for its first scan, and keeps files of `/` and `/usr` open until they are deleted. It uses one only for a user who has opened it. Failing that, it looks for the inode in the same directory. The first version held deleted temporary programs for ten minutes, so deletions are now checked every 3 s. Copying every small program into the ring was rejected, since each start would write megabytes.

**Cost.** Up to 1,024 open files, and the hash of a file of at most 4 MiB during its first scan. [A later fix](deleted-program-is-not-saved.md) covers an agent that is down.

**Test.** `TestScriptThatReplacesItsProgramReplays` and `TestRenamedOrDeletedFileIsFound`.

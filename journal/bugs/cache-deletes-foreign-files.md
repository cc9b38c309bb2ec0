# The cache deleted a user's files

**Found by** an independent review of the retention fixes.

**How it showed.** Exports under `recordings/` or `blobs/` of a shared `cache_directory` were evicted.

**Cause.** Every child of those directories counted as an entry.

**Fix.** Only those that are named by a hash do.

**Test.** `TestFilesThatTheCacheDidNotCreateStay` in `internal/recording/cache`.

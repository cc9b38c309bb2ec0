# Scripts that each listed `/proc` were all in memory at once

**Found by** an independent check of [a fix](process-listing-unordered.md), as its regression.

**Symptom.** 200 concurrent scripts of 10 MB replayed in 2.5 to 2.9 GB, against 0.55 GB without the listing.

**Cause.** A listing waits for the start of each script that it showed. When all waited, the replay started more scripts, and each ran up to its own listing.

**Fix.** A script whose start is awaited enters its `exec` and pauses there, without a program. It resumes in its turn, or when no process can advance and a gate needs more of it.

**Result.** The same recording peaks at 1.05 to 1.18 GB (three runs on four busy cores), about that of the 64 scripts that any replay may hold.

**Limits and cost.** Workers still start such scripts whole. Each round of resumed scripts stops and restarts the pollers.

**Test.** `TestAwaitedStartsLoadNoPrograms` in `internal/replay`.

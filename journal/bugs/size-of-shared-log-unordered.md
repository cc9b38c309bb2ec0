# The size of a shared log followed only its last two writers

**Symptom.** A `stat` of the output file of three scripts could replay before the first one's write.

**Cause.** The limit of two kept the edges linear, since a logger makes a `stat` before each write.

**Fix.** A check follows every writer. With more than eight, the access after an earlier check stands for the writes that this check followed.

**Rejected.** A chain through the writes serializes them in a replay. It also proves nothing: an edge leads from an Entry to an Exit, so two edges that meet in one access are not transitive.

**Tests.** `TestCheckOfAnOutputFollowsAllItsWriters` and `TestChecksOfManyLoggersFollowEveryWriteWithFewEdges`.

# A run that changed a directory through relative paths expired

**Found by** independent test of the stores.

**How it showed.** `find DIRECTORY -delete` emptied a queue, the script that listed it failed, and the first run was not kept.

**Cause.** A relative path has no known parent, so it matched no listing. Serial ports (`/dev/ttyUSB0`) and reads under `/usr/local/etc` did not count at all.

**Fix.** A relative write, or a listing of `.`, counts for each directory that its run opened, entered or started in. Only `/dev/tty` itself and software are ignored.

**Cost.** Summaries that earlier releases saved lack the working directory.

**Test.** `TestRunsThatShareADirectoryThroughRelativePathsAreNeighbors` in `internal/recording/retention`.

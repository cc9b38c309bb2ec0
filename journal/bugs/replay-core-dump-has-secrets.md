# A crashing replay could give recorded secrets to the host's core collector

**Found by** a review of the documented limits.

**Symptom.** After `ulimit -c 0`, which also lowers the hard limit, the kernel still pipes a dump to the program in `core_pattern`. This was not reproduced, since that setting is global.

**Cause.** Only a limit of 1 stops such a pipe, and the hard limit prevented it.

**Fix.** The sandbox also clears `coredump_filter`, which its processes inherit. A dump then has only their registers.

**Cost.** None.

**Test.** `TestCoreDumpsExcludeAllMemory` in `internal/replay/sandbox`.

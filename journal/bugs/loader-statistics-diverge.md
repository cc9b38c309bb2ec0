# `LD_DEBUG=statistics` gave a divergence

- **Found by:** an independent test of the core.
- **Cause:** the dynamic loader's `rdtsc` is left unpatched, since nothing else shows its results.
- **Fix:** a differing `writev` of such a program halts at a gap that names the cause. Recording the instruction would add events to every exec.
- **Cost:** none.
- **Test:** `TestLoaderStatisticsHaltAtAGap`.

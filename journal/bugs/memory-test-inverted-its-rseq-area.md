# The memory test inverted its rseq area

**Symptom.** `TestNative` failed once: the corpus script `memory/mappings.sh` had a segmentation fault without being recorded.

**Cause.** One case inverts all anonymous memory twice. That includes the thread's rseq area, which the kernel reads at a preemption. Under load 21 of 5,000 executions crashed, and none with `glibc.pthread.rseq=0`.

**Fix.** The case skips those 32 bytes, and none of 5,000 crashed. A first try read `__rseq_offset` inside the loop, which had inverted that too.

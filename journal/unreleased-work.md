# The work that followed 0.3.0 and was set aside

**Problem.** Three successive batches of features and speed work failed CI, at least once for a race that 0.3.0 has too. Independent tests then wrote 142 reproducers against 0.3.0 itself.

**Decision.** Correctness comes first. Commit `37dadcc8` holds all of that work as one change, since its own commits were not recovered. Commit `8b25b18e` restores the tree of 0.3.0, and reverting it brings the work back.
Its journal is in that commit.

## What it built and measured

The figures are those of that work, mostly from single runs. They were not repeated.

| Area | Built | Measured | Left open |
|---|---|---|---|
| Programs | Spill files, checkpoints without a fork, more decoders | 90% of 60 new programs replayed at the first try | Java at 2 to 7% of its native rate; a start of over 6 ms |
| Large runs | One incremental index, `--from failure` | At 17 million accesses, `why` in 4 to 21 s and `--from failure` in 8 to 19 s | At 172 million, ten scripts took 117 s instead of 71 s |
| Causes across runs | An index of starts, causal sets, `failures` | 22 of 40 causes, with 3 false statements (model-labelled) | `why` on an export missed a cause that it found in the stores |
| Fleets | Failover between groups, scoped access, rotation of the authority | 200 starts per second, and 600 on four groups | An erased store had 58% of its data after 180 s |
| Checking a fix | Verdicts on an edited script, and a search of schedules | 24 of 32 verdicts, and no wrong `fixed` | A wrong `fixed` stayed possible |
| Debugger | Line steps and an editor adapter | A step's 99th percentile of 104 ms at 3.3 million accesses | Not measured at full size |

## Its bug fixes

`git diff 318a2d51 37dadcc8 -- journal/bugs` lists them. Those that 0.3.0 needs too are ported without the features around them, and have their own files in [bugs/](bugs).

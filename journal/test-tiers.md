# Test tiers, shards and cluster slots

**Problem.** CI took 15 to 18 minutes on 32 cores, and about 4 of 10 runs failed. The linters ran first. Then `go test -race -p=6` ran six packages at once, each with up to 32 tests.
In one run of 0.4.0, `retention` took 506 s, `shim` 291 s, `explain` 229 s and `causal` 210 s, and `replay` was still running after 490 s. The load average ranged from 35 to 98.
That run was stopped after 16 minutes, before `test/` had finished. By minute 14 it had used 14,600 CPU seconds, a third of them in the kernel.

So there were two limits: packages whose tests are serial, and the processor time itself, which alone needs over 7 minutes on 32 cores.

## Options for the schedule

| Option | Verdict |
|---|---|
| Order the packages for `go test` | Not built. `replay` alone would still take over 8 minutes |
| Add `t.Parallel` to the serial tests | Not built. It needs an edit of hundreds of tests, some of which measure their own process, and does not bound the load |
| One process for each test | Not built. It would repeat each package's shared setup 2,600 times |
| Shards of about 15 s, longest first, started only on idle processors | Chosen (`testbed/cmd/runtests`). No test changed |

A slot for each cluster can deadlock in two ways. A test may start two clusters, so a test and its subtests share a slot. A parent may hold a slot while its parallel subtests
wait behind tests that wait for a slot, so the last test that a process can run goes ahead without one. A wait also ends after 2 minutes, for cycles through child processes.

## Processor time of the store tests

Nine tests of `retention`, every 25th, under the race detector on 4 cores beside other work. Each row is one run, and the noise is about 10%.

| Change | CPU seconds |
|---|---|
| None | 99 |
| `GOGC=400` | 102, so it was dropped |
| `clear_shadow_mmap_threshold` of 1 GiB (16 MiB was kept, unmeasured, to bound the memory) | 91 |
| Files on a tmpfs | 85 |
| The last two | 72 |
| Those, and no instrumentation of ciphers and compression | 54 |
| Instead of files and TLS, `storetest.Simulate`; on a later tree | 38 |

Without instrumentation the detector misses a race on a buffer that only a cipher or zstd touches. Shards also get `GOMAXPROCS` 8, whose gain was not measured.

**What failed.** Wrapping all of `retention` in `Simulate` broke at least 6 of its first 38 tests. Virtual time stands still between two saves, so streams had equal ages, and abandoned requests
left timers behind. `Simulate` now waits for those, and a save advances the clock. A latency for each message was not tried: a goroutine that waits for a mutex stops the virtual clock.
After those two changes, 7 tests of combinations still failed in every run, for a cause that is not established. One test hung, presumably on the mutex of its `sync.OnceFunc`.
So only nine tests of removals and partial replies use `Simulate`.

## Result

One full run at `07b4ded5`, on 32 cores, took **518 s** for 2,640 tests, with the Debian packages installed and the dependencies in the build cache. It had only estimates of the durations.
One new test of `retention` failed. The gains of the shards, the slots and the overlap were not measured apart.

| Phase | From, to (s) | CPU seconds, without the nodes of clusters |
|---|---|---|
| Build, and the linters | 0 to 151 | Not measured |
| Compilation with the race detector | 6 to 151 | Not measured |
| `binary` | 18 to 362 | 3,213 |
| `unit` | 146 to 510 | 5,241, of which `retention` 1,806 |
| `idle` | 377 to 480 | 409 |
| `timing` | 510 to 511 | 0 |

Of the packages that use 10 CPU seconds, all but five had ended at 368 s. The tail was the reproducers, and long tests of `explain`, `quorum` and `player` that had started late for lack of a recorded duration.
`durations.txt` now has this run's figures. The next gains are the rest of `retention` under `Simulate`, and the 103 s of `quarantine-restore-leaves-lost-runs`.

## Frozen exports

An export holds the code of its scripts, which for the Python scenarios is the interpreter and its libraries. They do not belong in the repository, so `TestScenarios` still records anew.
Five scenarios of a program without libc are frozen instead, in 71 kB. Their golden files omit the caveats and the advice.

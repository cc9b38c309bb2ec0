# What recording costs a script

## Problem

Recording is paid for on 2,000 runs for each one that is replayed, and a delay can hide a race. At the `baseline` tag
(`91ac98b`) a call cost 380 to 400 ns more against a target of 100, and fork-heavy bash ran at 53 to 56% of its native rate
against a target of 80%.

The floor for an access is two clock reads (about 25 ns each here), about 200 bytes of stores and the kernel's check of the
dispatch selector, so roughly 80 ns. The floor for a program start is a second executable to map and about 130 calls that trap
at 3 µs each before any site is worth patching.

## Changes

Each row is three runs of `go run ./testbed/cmd/cost -rounds 3` on an idle 32-core machine, with the change added to those above it.

| Change | Added per call | Fork-heavy bash |
|---|---|---|
| Before | | 54.4, 56.1, 54.3% |
| One pair of `mprotect` calls per hooked library instead of one per symbol version; patch a site after 32 traps instead of 8 | | 58.4, 56.9, 59.0% |
| Take a mapped file's path from the `open` before it, not from `/proc/self/fd` | 299, 272, 480 ns | 58.6, 59.0, 59.8% |
| No `ret` between the system call and the script | **102, 52, 133 ns** | 58.4, 58.7, 59.0% |

The guess for the per-call cost was cache misses on ring memory that the agent had just read. The profile instead put the samples
on three `ret` instructions and on the instructions after them. The kernel's speculation mitigations leave the return predictor empty
after a system call, so every return from a frame that was entered before the call is mispredicted. The call path is now one inlined
function that jumps back to the script.

## What failed

**Patching libc's twenty commonest wrappers together at program start** (commit `206ff53`, removed by the next commit). It cut the
traps of the bash workload from 40,343 to 18,262, and its CPU time from 1,911 ms (1,816 to 1,977) to 1,864 ms (1,788 to 1,963),
against 1,375 ms native, on a busy machine. The private copies of libc's pages, which every later fork and exit must handle,
probably cost most of what the traps saved.

What remains for fork-heavy scripts is spread out: 20 more page faults per process (the shim's image, its stack and the ring), more
mappings to copy and tear down, and the traps. None is above a fifth of the total, and the target is missed.

## Start of a script

`reprise record -- /bin/true` takes about 11 ms more than `/bin/true`. About two thirds of that is the start of the Go runtime
and its packages, of which the Prometheus client is the largest at about 2 ms; the rest is the admission, which waits for two
stores to sync. A separate small launcher would save a few milliseconds and break "one binary", so it was not built.

## Noise

The per-call gain is less certain than its row suggests. A later set of three runs of the same commit gave 140, 538 and -139 ns, and
three of the final code gave 57, 162 and 290 ns. A process's time per call seems to depend on where it is scheduled, by about 130 ns or
more, natively too. The medians of all nine runs after the change and of the six before it are 133 and 384 ns.

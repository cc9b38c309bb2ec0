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

## Second attempt

### A measurement that resolves the question

The figures above compared medians of separate one-second runs, which differ by more than the effect. `testbed/cmd/cost` now pins the
caller, pairs each sample with the native one of its round, and reports the median of the pairs with a 95% interval. Beside the socket
mix it times a write to `/dev/null`, whose native time is 230 ns and steady. The first result was that the earlier 102 ns had been luck:
the cost was 200 to 350 ns.

A first version ran 100,000 calls from a new ring and showed no gain from any change below. Those calls mostly measure the allocation of
ring pages, about 100 ns per call. That is now its own row, `call-cold`, and the other rows warm up first.

### Per call

Time added to a write to `/dev/null` with a warm ring, on a busy machine. Each row is one paired run of 9 to 13 rounds, before and after.

| Change | Before | After |
|---|---|---|
| One function from entry to exit (`flatten`), entered and left by jumps | 223, 235 ns | 181, 203 ns |
| Event times extrapolated with `rdtsc` (14 ns) for up to 30 µs instead of read from the vDSO (36 ns) | 203 | 161 |
| The record header stays in registers; a copy of it stalled on store forwarding | 144 | 137 |
| The system call is inline, found by a marker, instead of a function that ended in an indirect jump | 137 | 124 |
| Prefetching the ring for writing (not kept) | 124 | 123 |

The last three differences are inside their intervals of about ±25 ns; the profile shows that the samples left the instructions in question.
What remains in that profile is two `rdtsc` (a third), saving and loading 15 registers, the table lookups and the stores. The kernel's
slower entry path for Syscall User Dispatch comes on top.

Storing raw ticks and converting them in the agent would save only the multiplication, and needs a history of calibrations that survives
a restart of the agent. The extrapolation was first allowed for 100 µs, with an error of up to 450 ns. That is longer than a system
call, so two writes to a shared file could have appeared disjoint in the wrong order; the bound is now 150 ns.

### Fork and exec

One iteration of `forks.sh` is four forks and two execs. Before this attempt it made 274 traps, 750 more system calls and 105 more page
faults than natively. CPU time per iteration by kernel entry point, from `perf record -C` on a busy machine, where the native total is 9.8 to 9.9 ms:

| Added by | Before | After |
|---|---|---|
| Signal delivery and `rt_sigreturn` of traps | 1,230 µs | 240 µs |
| System call entry, of traps and the shim's own calls | 910 | 450 |
| Page faults in the shim: its stack, data and text, the ring, patched and hooked pages | 780 | 640 |
| The shim's own instructions, mostly on cold caches | 640 | 570 |
| `exit_group` and `clone`: more mappings and page tables | 1,130 | 380 |
| `execve`, `/proc` lookups, reading the ELF headers | 580 | 170 |
| `MADV_POPULATE_WRITE` | 190 | 80 |
| `mprotect` for patches and hooks | 80 | 170 |

The runs are single, and the "after" one was about 10% faster in the rows that recording does not touch. The guess that ring creation dominates was wrong: a
child only claims a chunk. One profile did show 15% in `madvise`, because `perf` had hard-linked libc into its cache, which made libc a "new file" whose
content goes through the ring.

Rate against native, cumulative, in one paired run of 65 rounds of 15 iterations; each interval is about ±2.5 points:

| Change | Rate | Added per iteration |
|---|---|---|
| Before | 67.6% | 2.68 ms |
| A trap restores the extended state itself and skips `rt_sigreturn` | 65.9% | 2.80 |
| Patch a whole page at its fourth trap | 64.6% | 3.04 |
| `MAP_NORESERVE` on code, so that a patched page merges with its mapping again (this build also hooks four more functions) | 66.9% | 2.71 |
| Patch the five pages of libc's common wrappers together at their first trap, and others at a site's eighth | 69.9% | 2.45 |
| A forked child keeps its parent's thread memory and stack, which share a page | 69.6% | 2.37 |
| A chunk that has its pages needs no `madvise` | 72.7% | 2.22 |
| The ring's path from its header and not `/proc`; one `rt_sigaction` per signal; no mapping for the new argv | 71.1% | 2.27 |

Only the sum is outside the noise. Patching by page on demand halved the traps and gained nothing, since each page costs four `mprotect` calls of 10 µs and a copy.
It is also why the earlier batch failed: the cost is per page and per `mprotect`, not per site.

Four variants of the result were then within one run's noise of its 70.8% (71 rounds, ±2 points), so the simpler code stayed:

| Variant | Rate |
|---|---|
| `MAP_POPULATE` for small file mappings | 71.2% |
| The shim aligned to one fault-around window | 71.2% |
| No early patch of the dynamic loader's page (kept) | 71.3% |
| No `MAP_NORESERVE` (kept): the page tables that a fork copies for merged code cost what the faults that they save do | 72.5% |

**Not built.** Copies of libc and the dynamic loader that are patched and hooked beforehand, and shared by all processes, would remove the patches, the
hooks' eight copied pages and most traps: by the profile about a third of what is left, or 78 to 80%. They need a cache of executable code that other
users must not be able to write, on a file system without `noexec`, and room for stubs at a fixed distance. Sharing trap counts through the ring would be
simpler, but replay would then trap at other calls than the recording did, and signal frames would leave other stale bytes on the script's stack.

### Start

Medians of 80 starts of `/bin/true` on a busy machine, in ms: kernel exec 0.7; Go runtime and package initializers 5.6 (an empty Go program needs 1.0); flags, descriptors,
configuration and the shim's image 1.2; admission 3.2; the two execs of the shim and the program 2.8.

| Tried | Added to the start |
|---|---|
| Nothing | 11.5 ms |
| `GOMAXPROCS=1` (180 fewer faults) | 11.3 |
| That, and populating the data segment from the entry point | 11.6 |
| That, and populating the text | 12.4 |

None was kept. The initializers cannot be skipped either: the linker runs them in the order of import paths, so a package of ours cannot come before Prometheus and protobuf.
With the work above netmiko went from 711 traps to 122, and from 310 `madvise` calls to 172. Its largest remaining cost is the allocation of
ring pages for the 9 MB of modules that it reads. Having the agent allocate them ahead would move that cost to the one core that 400 simultaneous starts already saturate.

### Result

The manual has the final figures. A cheap access went from 196 to 100 ns against `baseline`, and bash from 56 to 71%. Two rows did not move:

- **Socket calls** measured 165 to 307 ns, although the shim's own samples are about 100 ns of that. The guess was that misses on ring lines stall the kernel's locked
  instructions. Prefetching 512 bytes ahead gave 255 ns against 212 without (41 rounds, ±40), so that is not it. The cause was not found.
- **netmiko** measured 15, 19 and 17 ms against 38, 37 and 29 before this work, in runs of 11 rounds whose intervals were ±35 ms. With 41 rounds it is 25 to 28 ms, and `baseline` 17 to 29.
  The first result was noise as much as gain. `baseline` does not hook `malloc`, `memcpy` and the mutex functions; their share was not measured.

## Third look

After the [signal changes](shim-assumptions.md), one paired run of 11 rounds on ten reserved cores of a busy machine showed no cost from them:

| Added | Before | After |
|---|---|---|
| Socket call | 224 ns (202 to 448) | 220 ns (24 to 433) |
| Write to `/dev/null` | 182 ns (112 to 259) | 155 ns (110 to 194) |
| That write with new ring pages | 307 ns (262 to 327) | 292 ns (239 to 360) |
| Fork-heavy bash, share of the native rate | 68.7% (64 to 80) | 69.5% (65 to 79) |

New profiles found nothing large. In the socket workload 6.5% of the samples are the shim's own instructions, and `do_syscall_64` grows from 5.7 to 7.6%:
together about 110 of 1,300 ns, so half of the measured cost is still unexplained. In bash the shim's code is 4.6% of the samples, `mprotect` 2.7% against 1.1,
signal delivery 1.6% and `readlink` 0.7%; page faults, `clone` and `execve` grow roughly in proportion. No change was tried.

The figures in this file are for glibc 2.36. With 2.41 every `read`, `write`, `recv` and `poll` goes through one of two shared sites, which no pattern matched, so each
trapped. With two more patterns a recorded write to `/dev/null` takes 445 to 471 ns instead of 2,862 to 3,093, against 272 to 313 natively (three alternating runs, busy machine).

## Release 0.1.0 against the first working build

Runs alternated with `baseline`, commit 91ac98b.

| Measure | Native | Recorded | `baseline` | Target |
|---|---|---|---|---|
| Added to a 64-byte `write` to `/dev/null` | 227 ns | 102, 101, 96 ns | 198, 192, 198 | 100 ns: at the limit |
| Added to a clock read | 32 ns | 32, 18, 17 ns | 76, 74, 76 | 100 ns |
| Added to a socket call | 1,020 ns | 307, 305, 165 ns | 281, 249, 251 | 100 ns: **missed** |
| Added to that `write` while the ring's pages are new | 227 to 321 ns | 227, 203, 210 ns | 284, 294, 282 | 100 ns: **missed** |
| 99.9th percentile of a whole socket call | 2.3 to 4.3 µs | 9.3, 5.7, 16.0 µs | 23.2, 22.4, 19.5 | 20 µs |
| Unpaced redis-py, share of the native rate | 150 µs per request | 94.5, 95.4, 97.8% | 96.9, 94.6, 94.3 | 95%: **missed** in one of three |
| Eight Python threads of redis-py ([why it is faster](threads.md)) | 290 µs per request | 187, 207, 195% | 197, 191, 192 | 80% |
| Fork-heavy bash: four forks and two execs per iteration | 4.3 ms | 70.7, 72.0, 71.0% | 57.7, 55.4, 55.3 | 80%: **missed** |
| Added to the start of `/bin/true` | 1.3 ms | 10.0, 10.3, 9.6 ms | 11.3, 12.7, 10.6 | |
| Added to the start of a script that imports netmiko | 150 to 170 ms | 28, 28, 25 ms | 17, 25, 29 | 20 ms: **missed** |

The socket, redis-py, thread and netmiko rows do not differ from `baseline` by more than their noise.

## What the fidelity work cost

Static programs, instruction sites, mappings and the process's identity were added after 0.1.0. Three alternating runs of `cost -rounds 9` on an idle 32-core machine:

| Measure | 0.1.0 | After |
|---|---|---|
| Added to a `write` to `/dev/null`, ns | 103, 89, 97 | 88, 88, 104 |
| Added to a socket call, ns | 1, 148, 168 | 177, 168, 150 |
| Fork-heavy bash, % of native | 69.0, 70.3, 71.1 | 63.7, 67.7, 65.2 |
| Added to the start of `/bin/true`, ms | 10.7, 12.3, 13.4 | 13.3, 10.9, 9.7 |
| Added to the start with netmiko, ms | 22, 32, 32 | 35, 40, 25 |

Only the bash row is outside the noise. The aim was no added cost, so that is a miss. An exec now looks up the sites of each file that it maps, and as root replaces
the shim's mapping so that `/proc/PID/exe` names the program; which of the two costs more was not measured.

## Rooflines, and a second attempt at the start

### Fork and exec

An iteration takes 4.2 ms natively, so 88% allows 0.57 ms. A page fault costs about 5 µs on these virtual machines, with its share of the teardown. The floor of this design is about 4 faults for each of the four forks
(the shim's text, its thread, the ring's header and a chunk), and 20 faults and the loader's 22 traps for each of the two execs: 0.4 ms, or 91%. The shim has 12 and 47 faults.

Each row removes one feature, in 100 paired rounds of CPU time on a busy machine. The intervals are about ±2%.

| Variant | Speed against the current shim |
|---|---|
| Release 0.1.0 | 102.9%, and 104.4% in 160 more rounds |
| No replacement of `/proc/PID/exe` | 101.7%, and 100.8% |
| No table of sites | 98.9% |
| A site is patched at its 32nd trap instead of its 8th | 100.6% |
| Write faults instead of read faults in the ring | 99.2% |
| `-Os` without `flatten` | 98.7% |

A shorter run resolved nothing for a ring of 8 MiB, for no hooks and for no handlers of real-time signals, and lost 2 points without the early patch of libc. Two simultaneous profiles of 0.1.0 and the current shim
differ by 3%, nearly all in the calls and faults that replace the link and find the shim through `map_files`. Opening the shim through `/proc/self/exe` first gained 0.0%. Replacing the link only for programs that wait, as is done for other users,
would recover about half, and would make `pidof` miss some of root's daemons. It was not kept.

Patching and hooking libc in each process, with the traps before that, is 40% of what is added. Shared patched copies would therefore give about 76%, and still miss the target.

### A call

In a loop of socket calls the shim's own instructions are 8.3% of the samples, or about 95 ns, of which the two `rdtsc` are 25. The kernel's entry path for Syscall User Dispatch comes on top, so 100 ns is below the floor of a design that timestamps both ends of a call. Nothing was changed.

### Start

The floor while the registration must be saved first is one more exec (0.4 ms), the loader (0.5 ms) and a round trip with a sync on two stores, which takes 2 to 3 ms here. So 3 ms is out of reach unless the script runs before it is registered.

The earlier finding that no package of ours can be initialized first was true of the linker, but its list is a plain array. The build now moves the package of `record` and its imports to the front, and the command runs from that initializer.
Each row is three runs of 101 paired rounds on an idle machine, with the change added to those above it.

| Change | Added to the start of `/bin/true` |
|---|---|
| Release 0.1.0 | 10.9, 10.2, 10.7 ms |
| No tree of commands; the shim's image and the check of `--required` during the admission | 10.0, 9.5, 9.7 |
| The initializers of `record` first | 8.3, 7.7, 8.3 |
| No second exec for a command without `#!` | 8.2, 7.9, 7.8 |

The last row is within the noise. Its first version recognized the script's start by an empty path of the executable, which is also empty in a chroot without `/proc`, and ran the next program with the wrong arguments. The corpus caught that.

`GOMAXPROCS=1`, which had seemed worthless beside the other initializers, then saved 310 of 800 page faults, 1.7 ms of CPU time and 1.2 ms of wall time in 150 paired starts on a busy machine. The entry point gives it to the runtime alone.

Two designs were not built. Asking for admission before the runtime starts would save its 2 to 3 ms, and needs a second implementation of `record` that allocates nothing. Letting the script run up to its first effect
would hide the admission behind an interpreter's start, and needs a way to refuse a script that has already begun.

The final code, alternated with 0.1.0 in three runs on an idle machine:

| Measure | 0.1.0 | After |
|---|---|---|
| Added to the start of `/bin/true`, ms | 10.1, 11.1, 11.7 | 6.9, 8.3, 8.4 |
| Fork-heavy bash, % of native | 71.5, 69.9, 70.5 | 69.4, 68.6, 65.0 |
| Added to a socket call, ns | 158, 169, 154 | 170, 192, 177 |
| Added to a `write` to `/dev/null`, ns | 104, 102, 105 | 173, 132, 102 |
| redis-py, % of native | 105.7, 96.9, 96.0 | 102.4, 99.4, 96.6 |

On that machine the single processor's gain was not resolved. The intervals of the last three rows overlap widely, and twelve pinned alternations showed no difference for either call.

## What the fixes of the shim cost

`cost -rounds 7` ran three times each, alternately, at `bf99529` and after the fixes of signals, mappings and hung mounts, on an idle 32-core AMD EPYC virtual machine.

| Measure | Before | After |
|---|---|---|
| Added to a socket call | 147, 150, 165 ns | 181, 331, 156 ns |
| Fork-heavy bash, share of the native rate | 69.1, 67.1, 68.7% | 64.7, 65.8, 64.6% |
| Added to the start of `/bin/true` | 7.7, 8.4, 6.7 ms | 7.0, 6.2, 6.9 ms |

Only the cost of forks differs in every run. The 95% intervals of the socket call are hundreds of nanoseconds wide.

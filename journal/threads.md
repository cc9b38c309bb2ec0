# Threads and signals

## Problem

Network scripts are threaded: a Nornir script over Paramiko has at least 40 threads. The prototypes showed that ordering only the
I/O calls replays 0 of 10 thread pools, and that two designs can work. Both were built on the real shim.

## Options

**Turns** (chosen). One thread runs at a time and gives up its turn in blocking calls. Replay runs the same stretches of code in
the same order, so even a data race repeats.

**Recorded lock order** (commit `3e08028`, removed by the next commit). Threads run in parallel. Hooks on mutexes, read-write locks,
condition variables, semaphores and `pthread_join` log each acquisition, and replay grants the locks in that order.

Reproduction, with `go test ./test/corpus -v -run Replay -scripts '^(thread|ssh/(net|para)|node|ruby/thr|asyncio)'`. Every failure
halted with a report; none was silent.

| Scripts | Turns (25 recordings each, in the whole corpus) | Lock order (30 each) |
|---|---|---|
| Python pools and queues | 100 of 100 | 85 of 120; the CPU-bound pool 0 of 30 |
| paramiko, netmiko | 50 of 50 | 59 of 60 |
| asyncio | 50 of 50 | 56 of 60 |
| Ruby threads | 25 of 25 | 18 of 30 |
| Node | 50 of 50 | 0 of 60 |

The Python failures fit the interpreter lock's 5 ms timeout, which sets a flag that another thread reads without a lock. The
prototype disabled that timeout, which hangs `while not flag: pass`. Node's failures are at `mmap` and `munmap`, which points at locks
inside glibc and at atomics, neither of which a hook sees. These causes were read from the reports and not isolated.

Cost, as a share of the native rate: three alternating runs of `go run ./testbed/cmd/cost -rounds 3` on an idle 32-core machine.

| Workload | Turns | Lock order |
|---|---|---|
| 8 Python threads of redis-py | 194%, 204%, 206% | 88%, 88%, 82% |
| One thread of redis-py | 94%, 92%, 94% | 88%, 89%, 91% |

The guess was that turns would cost most, as in the prototype (1.84 times the native time). They are faster than native here. The
likely reason is that a thread which comes back from a call parks on the turn instead of contending for the interpreter lock, and
that the turn is a barging lock, so a quick call is not a forced switch. Lock order also makes patching call sites unsafe: with
threads running in parallel, its first version crashed scripts.

## Bounds

A waiting thread asks for the turn after 5 ms and gets it at the holder's next call. A holder that uses 100 ms of CPU time without a
call is preempted by a signal, and so is a thread that keeps a deferred signal handler waiting for that long. The bound counts CPU
time, because on a busy host a descheduled holder would otherwise be preempted and mark a gap for nothing.

The preempting signal is SIGSTKFLT and not SIGSYS. Standard signals do not queue, so a pending SIGSYS would swallow the one that a
trapped system call raises, and that call would be skipped.

A preemption has no position, as there is no branch counter in these virtual machines. Replay stops the thread after 20 ms of CPU
time or at its next call, and carries on, since every call is still checked. That replays both spin loops in the tests, and CPython's
`test_threading` with its two preemptions.

## The cost in fidelity

A race that needs a switch between two calls, such as an unlocked `counter += 1`, becomes rare under recording. Races across I/O,
which are the customer's, are unaffected.

## Spinning

A thread that spins on memory keeps the turn that the thread it waits for needs. Times are for a product of two 800 by 800 matrices and for 50 tiny
OpenMP loops, on 22 cores of a busy machine.

| Workload | Native | Recorded before | Recorded now |
|---|---|---|---|
| NumPy with conda-forge's OpenBLAS 0.3.34 | 0.17 to 0.22 s | 57 s and over 60 s | 0.18 to 0.28 s, no gap; 3 of 3 replayed |
| libgomp, Debian's and conda-forge's | 0.04 to 0.43 s | over 20 s, three times | 0.15 to 0.19 s; 3 of 3 replayed |

| Option | Result |
|---|---|
| `sched_yield` hands the turn over instead of only releasing it (in `c6411f1`, removed by `04b807e`) | No gain: four threads that pass a token 400 times took 21 to 33 ms against 23 to 40. The guess was that the barging lock lets the yielder keep the turn, but the call between release and acquire is long enough |
| A default of 4 for `OPENBLAS_THREAD_TIMEOUT` (the same commits) | Debian's 0.3.21, which yields until `rdtsc` has advanced, went from diverging (2 of 2) to replaying (3 of 3). 0.3.34 spins inside the product without a call, and took 71 to 73 s with about 500 preemptions |
| Defaults for `OPENBLAS_NUM_THREADS` and `GOMP_SPINCOUNT`, through a hook on `getenv` | Kept. Threads that take turns gain nothing from either. Setting the variables would have changed the environment of unrecorded children too |
| Preempt a thread whose registers are equal at two samples | Not built. It would cut a wait from 100 ms to about 15, but signal running threads 20 times as often, and a signal that arrives late shortens a write |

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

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

## Finding a preemption by its registers

The approximation is not enough for Go, whose scheduler looks at the interrupted instruction. Ten kinds of computation ran in three goroutines beside a ticker, four recordings each. Eight kinds always replayed, `gzip` in 2 of 4,
and one that publishes its progress in 0 of 4.

Matching the registers had been rejected because a breakpoint takes microseconds for each of millions of iterations. A jump to a stub that compares them takes nanoseconds. The stub uses `lea` and `jrcxz`, so it needs neither the flags nor the stack.
The jump covers up to five instructions, and any of them may be the target of a branch. Each byte of its distance is therefore a privileged opcode, and the shim redirects the fault to the moved instruction. That fixes the stub's
address, for which six opcodes give six choices. All of it but the redirection is in Go.

The search starts after the 20 ms of the approximation, so registers that recur stop the thread no earlier than before. `gzip`, the progress counter and three other kinds then replayed 6 of 6 times each. A tight loop replays about half as fast as it ran.

It fails for a loop whose state is only in memory, and it gives up after 3 s of CPU time if a hot branch leads into the jump. Moving the preemption to a better instruction while recording would fix the latter, and was not built.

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

## Parallel threads and hidden races

Turns made four hashing threads three to four times slower, and hid a lost update in free-threaded Python, which failed 29 of 30 times natively and
0 of 30 recorded. Three designs were built, and all are kept, because each covers what the others cannot. The machine had a load of 45 to 85 on 32 cores.

| Design | Result | Use |
|---|---|---|
| Release the run lock between all calls | A C counter and the Python counter each lost updates in 10 of 10 recordings, as natively. 0 of 20 replayed; all halted at the gap | Off by default: `REPRISE_THREADS=parallel` |
| Release it inside `EVP_DigestUpdate` and `deflate`, for 64 KiB or more | Four threads that hash 240 MiB each: 0.21, 0.24 and 0.27 s natively; 0.90, 0.93 and 0.91 s with 0.1.0; 0.29, 0.27 and 0.30 s now. 5 of 5 replayed | Always |
| Steps between a load and its store, and a turn of 100 µs for each waiting thread | `count += 1` on a global failed in 15 of 15 recordings, and on an attribute in 13 of 15; natively both 15 of 15. 30 of 30 replayed with the same count | For an interpreter that defines `_Py_DecRefShared` |

A function may run in parallel only if it allocates nothing, since the order of allocations decides addresses. That excludes `inflate` and PBKDF2.
Replay runs such a function in one piece, so a preemption inside it is dropped, and a signal handler waits for its end.

Shorter turns alone could not expose the Python race: its loop calls none of `malloc`, `memcpy` and the mutex functions, so it has no step.
Hooks through the symbol table do not work either, because the interpreter calls its own functions directly. Their entries are patched as Go's
are. Specialized attribute stores are inlined in the interpreter's loop, so the step is in the addition. In conda-forge's build the exported
`_PyLong_Add` is only a jump to the function that the loop calls, and the search follows it.

A race in C that lies between two steps stays hidden by default. Preempting at any instruction would expose it, but there is no counter to find that point again.

## A vfork child that waits for a thread

The parent kept the run lock until the child's exec, so such a child hung. Releasing the lock at every vfork would let each `posix_spawn` of a threaded
program run beside threads that share the shim's variables with it. Instead a waiting thread takes the lock once the vfork has lasted 100 ms. Replay creates
the child with `CLONE_VM` alone and holds the calling thread itself, since its threads are contexts of one kernel thread.

## Priority inheritance

Recording the futex word after `FUTEX_LOCK_PI` is not enough. The kernel sets `FUTEX_WAITERS`, and hands the lock over, while another thread runs, so whether
that thread's compare-and-swap succeeds is a race. Refusing the calls makes `pthread_mutex_init` fail. The shim therefore implements them on plain futexes,
and changes the word only under the run lock. No priority is inherited, which the run lock had already prevented. A mutex in shared memory may have a user that is
not recorded, so it stays with the kernel and is a gap.

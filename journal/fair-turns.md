# Fair turns, and races between threads

Measured on 4 cores of a shared 32-core virtual machine, at a load average of 40 to 55. Most figures are one or two executions.

## Problem

[Threads take turns](threads.md). Two things followed from the run lock's barging and its timeouts of 5, 10 and 100 ms:

- It had no queue. A 5 ms timer beside six computing threads was 2.5 s late in Java and 4 s in Python with lzma, so a recorded script could lose a lease.
- A thread that woke waited at least 10 ms, and 100 ms for code without steps. A race between two Java threads failed in 2 to 10% of native trials, and in 0 of 24,528 recorded ones.

Both have one cause: natively a thread runs as soon as its call returns.

## The queue

The first waiter alone competes for the lock and ends turns, and a thread that returns from a call precedes those that were preempted. Barging stays until the first waiter requests a handoff, because it is why pollers are fast.

| Attempt | Result |
|---|---|
| Order waiters by a deadline, so that preempted ones age | Rejected on paper: with turns of 100 ms all of them are overdue, and the timer waits behind all. One of them is promoted every 20 ms instead |
| Count the time since the last call as a thread's age | A thread that had been overtaken for 5 ms lost its rank. Only running time counts: PBKDF2 went from 354 ms late to 45 |
| Treat every acquisition as a wake | `CallResume` is a blocking call, so computing threads stayed interactive: 5,133 preemptions instead of 1,227, and 5,345 between steps in Java instead of 435 |
| Yield before a blocking call, as before | The call then waits for a whole turn. It releases the lock anyway |

## Races: three designs

| Design | Java 50 µs; 1 ms, and Go 50 µs: lost updates in 4 s (natively 47; 15, and 86) | |
|---|---|---|
| A. A returning thread preempts at the next call or step | 0; 0 to 2, and 0 | Exact. The windows have no steps, so it is kept as the first stage |
| B. It also preempts at any instruction, with two signals from the waiter | 0; 0 to 2, and 0 | Sampling followed thousands of words that are no pointers, at 4 µs for each fault. The waiter's timer slack alone exceeds the window |
| C. One signal, at most 16 faults, and a timer of the running thread for the second sample | 3 to 15; 5 to 9, and 37 to 41 | Kept |

With a timer of 8 µs the thread never progressed: the timer expired in its own handler, which compared 64 KiB each time. It now starts at 12 µs, doubles while the registers are unchanged, and compares only those.

Preempting every holder at once gave a computing Java program 1,500 preemptions between steps, each of which replay may miss. But a thread that computes for long is as likely to be inside a window a little later.
So the delay is a quarter of the holder's age, which left 400 and cost no races.

Designs that were not built:

- **Counting stubs at hot addresses, learned while recording.** They would be exact, but miss the first window, which is the only one of a rare failure, and would patch the live code of a JIT compiler.
- **Steps in CPython's backward jumps,** found through `opcode_targets`. Exact, but the opcodes differ in each version, and 3.11 fuses comparisons with jumps. They were [built later](exact-preemptions.md).
- **Single-stepping from the last call.** Exact, at microseconds for each instruction, so it reaches only windows in the first few hundred.

## Finding thousands of preemptions again

The search had been good enough for a dozen preemptions. HotSpot turns any miss into a divergence, since threads share its profile counters. A harness replayed one recording with fewer and fewer of the
recorded words, to find the one that did not match. Each row adds to the one before, for six Java threads that fill maps.

| Change | Result |
|---|---|
| None, with 2 ms between the samples | 1 of 4 recordings halted, of 58 to 151 preemptions each |
| None, with 12 µs | 3 of 3 halted. So few words change that an earlier call of the same function matches |
| Compare 3 KiB of the stack too. A word may instead have the value that it had when the search began, which excuses uninitialized ones. The last step traps, where it used to change `rcx` and the stack | 3 of 3 halted, all at a word that never matched |
| Each replayed thread keeps its upper vector registers. HotSpot spills them, and the threads of a replay had shared them | 5 of 5 replayed, with 1,482 preemptions. 1 of 3 longer ones halted, at a byte stored into an old signal frame |
| Zero a signal frame when its thread continues, and ignore words that point to the shim | See below |

The first guess was that all misses were early matches, and the stack alone gained nothing. Most were the opposite.

## Results

Two threads update one counter at random times. Native runs lasted 20 s. The second set of recordings lasted 12 s, and followed one more change: Java wakes a futex after each timed wait,
which had returned the turn to the preempted thread before the other had loaded the counter. All 13 recordings replayed.

| Lost updates, percent | Native | Recorded | After that change |
|---|---|---|---|
| Java 50 µs; 1 ms; 10 ms | 1.8; 4.4; 8.2 | 0.2; 0.3; 3.4 | 0.8; 2.7; 8.0 |
| Go 50 µs; 1 ms; 10 ms | 5.9; 3.9; 7.8 | 2.9; 2.7; 5.3 | 1.9; not measured |
| Python 50 µs; 1 ms; 10 ms | 0; 0; 6.7 | 0; 0; 7.3 | not measured |

The longest delay of a 5 ms timer beside six computing threads, with three such programs on the 4 cores at once, was 48 ms with PBKDF2, 49 in Go, 115 in Java, 129 in Node and 705 with lzma.
**The last three miss the target of 50 ms.** That of lzma includes starting the six threads, and is 150 ms natively. The likely cause in Java is that a garbage collection needs a turn of every thread; it was not isolated.
With lzma a lease of 1 s still expired, after 1.47 s, until Python threads that compute also preempted after 10 ms. The guess is that one had been preempted while it held the interpreter's mutex. The interval is now 0.26 s.

Eight Python threads of redis-py run at 163% of their native rate, against 167% before (`testbed/cmd/cost`, 5 rounds).

**Still hidden:** four C threads that increment a counter for a millisecond each, with a window of two instructions, failed in 0 of 60 recordings, and always natively. While the bug above kept
computing threads interactive, each recording had about 13 preemptions and 1 of 12 failed and replayed. That rate is not worth so many preemptions in every program. Stepping on to the next store to a
word that was just loaded would find it with few.

## Parallel computation

Six computing threads still take as long as on one core. Running them at once is exact only if replay knows that they shared nothing, or in which order they did. Page protection is the same for all threads of a process,
these machines have no protection keys, and a list of safe functions does not reach generated code. `lzma_code` and PBKDF2 allocate, which decides addresses. [Those two now run in parallel](parallel-functions.md).

## An independent test

Four threads computed for 45 s beside a timer that printed their progress, and a thread with file I/O. Each figure is one recording, on 4 shared cores.

| Finding | Change |
|---|---|
| Node halted, where the earlier build replayed: no address was free for the search's stub | The stub borrows reserved pages |
| Python with an outer loop of about 1 ms halted, where the earlier build replayed: its counter did not change in a sample of 0.25 ms | Interpreters are sampled for 2 ms. With 8 ms that program replayed too, but the preemption would follow a race window of 10 ms |
| Python whose only outer counter is an element of a list did not replay in 9 of 9 attempts, with samples of 2 or 8 ms and also without early preemptions. The earlier build replayed 2 of 5 | None: the samples do not reach that word. All failures but one were replays of 10 to 12 s that were stopped after 12 to 30 s. Steps in CPython's backward jumps would be exact |
| `dump --json` listed preemptions as gaps, which failed three fault scenarios under load | It omits them, as the text does |
| Of 550 searches in Java, 4 took half of the time, all at one instruction, where the first round timed out. In Python that happened at an indirect call, whose return address the jump covered | None. Declining to preempt before an indirect call, and ending a search at the round that matches, left Java at 44 s against 42, and were dropped |

The earlier build replayed that Java program in 36 s.

# Stopping at lines and exceptions

## Problem

A replay could stop only at a system call. A script that died of a `KeyError` showed no variable in any of four ways of asking, and `break FILE:LINE` worked only for a line that made a call.
The target was a line step of 150 ms at p99 in either direction, on Python 3.9 to 3.14, with a replay that still reproduces afterwards.

## Finding the lines

| Option | Result |
|---|---|
| `sys.settrace` or `sys.monitoring` in a copy, with the tolerance of `--source` | Not built. Both allocate, so objects move, sets of objects change their order, and the collector runs elsewhere. A preemption is found by counting calls of `malloc` and `memcpy`, which they change too. `--source` is known to diverge for those reasons, and a debugger would show values that the script never had |
| A trace function in machine code, through `PyEval_SetTrace` | Not built. From 3.11 it makes the interpreter create frame objects, and from 3.12 instrumentation tables |
| Point the interpreter's dispatch table at a hook that counts and logs instructions (chosen) | The script's heap and stack stay as recorded, so the copy is compared call by call like any replay |

A position is an event index and the number of instructions since the previous event. Every operation is a search in the log of a copy, which is then discarded, and a stop is another copy that traps at its count.
The replay itself is only held between the two events around the line, so the stop is a consistent cut as before. The hook is Go assembly that is copied into the sandbox, so the C client did not change.

The price is knowledge of CPython's structures: about 15 offsets for each version, and three formats of line table. Two things have no offset:

- **The table has no symbol.** Debian's executable is not position-independent, so its `switch` tables look alike. Each version has a range of unassigned opcodes that share one target, and the exact length of that range identifies the table and its start.
- **From 3.11 the instruction pointer is in a register** at the dispatch. A calibration of 64 instructions takes the register or stack word that the frame holds one instruction later.

Both worked at the first attempt on nine builds: Debian's 3.11, pyenv's 3.8 to 3.13, and conda-forge's 3.14 with and without the GIL. A build with the tail-calling interpreter or an enabled JIT was not available.
The sequence of lines equals that of `sys.settrace` in a test, after two corrections: `END_FOR` and, before 3.10, an implicit return have a line that does not run again.

## What failed

| Guess | What happened |
|---|---|
| The hook changes no state of the script | It changes one: a dead register holds the thunk's address instead of the opcode's. A preemption is recognized by its registers, so the search timed out and stopped elsewhere. `continue` over 0.4 s of computation took 29 s, and a later step did not find its instruction. Leaving out registers that held a table entry made it 4 s and exact |
| A copy that has trapped before a preemption cannot run on | Each step then reran up to 100 ms of computation, in 1.1 s. The step counter survives a fork, and a search by registers can start anywhere. Steps then took 36 ms |
| All copies can share the hook's memory without a reset | A probe inherited the hook, found logging switched on by another process's search, and waited for a flush |
| The raise is the last execution of the traceback's line whose callers are in the traceback | A retry, or the next job of a thread pool, has the same callers. 2 of 12 scripts showed a wrong value, and a forked child found no raise |

Addresses are the same in each copy, which gives an exact rule: the raise is the last execution of the instruction at which the traceback object does not yet exist, in the thread that then creates it.

## Speed

| Change | Effect, one run each on three busy cores |
|---|---|
| A copy starts from the nearest snapshot, stored checkpoint or earlier copy, and leaves forks at a quarter of each remaining distance | Steps of 9 to 41 ms at the median. About 15 ms of that prints the stop, which compiles the Python helper |
| A step moves only its own process, and others as far as edges demand | Not compared with moving the fleet by time, in which a step over `sleep(1)` would replay a second of every script |
| [A waiting thread no longer takes its process back to its Entry](bugs/step-back-replays-from-start.md) | The slowest of 200 steps back among 25 scripts went from 23 s to 224 ms |

With all 400 scripts of the mixed run, a profile of 200 steps back showed two costs that grew with the run. They were removed together, so only their shares of the debugger's CPU time are known separately:

- **36%: finding the host's PID of each new copy.** That listed the template's children, including every snapshot. It now tries the last PIDs that the kernel assigned.
- **17%: scanning all passed gates for a consistent cut.** The gates before an earlier state of the replay are open in each cut that includes it, so only later ones are scanned.

| p99 of 200 steps, alternately at three stops | Before | After |
|---|---|---|
| Back | 263, 253, 220 ms | 124, 113, 127 ms |
| Forward | 79, 83, 86 ms | **195**, 51, 92 ms |

The steps differ a little, because they now pass over generated code. The slowest still take 0.8 to 9 s, against 1.0 to 13 s before.
The one of those that was examined crossed half a second of recorded time, and had to replay the scripts that share its keys.
So a step now moves only its copy, which also supplies the output, and the replay follows when a command looks at the fleet. A step in which a child starts or ends still moves it, to show the child's output in order.

Printing a stop ran the Python helper in one more fork, although the tracer knows the file and the line. Without that, the medians of 12 series of 200 steps, alternately with and without the change,
went from 29 to 55 ms to 11 to 37 ms, and p99 from 68 to 140 ms to 52 to 104 ms. In two series p99 was worse (88 to 104 ms, and 68 to 75 ms). All 2,400 printed stops were equal.
That run had 3.3 million accesses. An earlier one of 7 million, before this change, had p99 of 113 to 190 ms, and was not repeated.

A search took about 40 ns for each instruction, and made a script with many calls 3.5 times slower than its replay. A condition costs a fork, 2 ms. Evaluating it in the searching copy would avoid that, but would allocate.

A step back into a long computation logged all of it, because its length is unknown. `postmortem` after 0.75 s of computation:

| Option | Time |
|---|---|
| Log all instructions | About 12 s |
| Count them first, in the hook (the commit "Count a long computation before searching it backward") | No gain: 16.4 s against 17.2 s after 1 s of computation. Each thunk still switched stacks and called the hook |
| Count them first, with one `dec` and a direct jump in each thunk (chosen) | 3.0 s |

That is four passes at about the speed of the replay: to the report, to count, to the raise, and the replay itself.

## bash

bash exports its functions for loadable builtins, so a copy runs `parse_and_execute` on commands that print `FUNCNAME`, `BASH_LINENO` and the variables. Three things failed at first.
`declare -p` of all variables crashed the copy, which leaving out those of bash itself cured. Within a pipeline, bash waited for its children after the first builtin. And while it waits for a child, `line_number` is already that of the enclosing function.

## The port onto release 0.4.0

The figures above were taken before it. Three things had changed meanwhile:

| Difference | Effect | Now |
|---|---|---|
| The locals of `eval` may be any mapping | The search for secrets failed in each frame below one | It skips such a scope |
| Secrets are also learned from the script's own modules | The port searched only the frames, so an imported password was shown under another name | It searches both |
| The player orders by the common clock, and shows the wall clock | Both are `time.Time`, and a stop at a line gave the former to the prompt, the editor and `time.time()` | `Position.Time` is always the wall clock |

An earlier trial of the port had failed three tests once, and its output was not kept. The failure did not recur in five concurrent runs of the line and editor tests on four cores.
Two sets of exactly three tests could explain it: those of module sources and added imports, which were in the port without their feature, and the editor tests, each of which ran `npm install`. The first are now beside their feature or absent, and the second share one installation.

# Excluding a script however it starts

**Problem.** `record` applied `recording.exclude` to its own command line only. Under `flock`, `timeout` or `sh -c`, or as the child of a recorded script,
an excluded script was recorded with its keys, in a run that was named after the wrapper.

## Options

| Option | Outcome |
|---|---|
| Parse more command lines in `record` | Built, for the default name (`base/cmdline`). It cannot know every wrapper, or what a parent script starts |
| Ask the agent at each exec | Not built. A frozen agent would delay each exec, and a timeout would have to choose between a leak and a gap |
| Let the agent discard the events | Not built. The secrets would lie in the ring, and an earlier agent would save them |
| Match globs and parse interpreter options in C | Not built. It would be a second copy of the policy |
| A deterministic automaton from Go | Not built. Several `command=*a*b*` selectors multiply its states |
| **A nondeterministic automaton from `regexp/syntax`** | Chosen. Its size is linear in the globs, and the shim simulates it in 40 lines |

The ring's header has no room for it, so it follows the chunks in the ring file. `record` writes it through a mapping, since `pwrite` at that offset fails under `ulimit -f`.

Three selectors take 1,157 states and 0.4 ms to compile (`BenchmarkCompileExclusion`). In three alternating rounds on a busy machine, 1,000 execs took 1.74 to 2.02 s with them
and 1.55 to 1.90 s without; 200 starts took 2.20 to 3.12 s and 1.93 to 2.32 s. Without an exclusion nothing is compiled or mapped, and the previous release took 1.97 to 2.46 s for the starts.

## An exec is not the only start

bash runs a script without a `#!` line in a forked copy of itself, `.` needs no process at all, and no table lists every interpreter. So the shim also checks opens.

The first idea was to leave the recording at any open of a matching file. But `token*` matches Python's own `tokenize.py`, and `rotate_keys*` the log that the parent writes.
The rule therefore needs a file that looks like a script, and a process that is an interpreter or has the file among its arguments. Installed modules are exempt.
It first covered only shells, which left `import rotate_keys` recorded. Now an interpreter that only copies such a file loses the rest of its recording, with a gap that says why.

An interpreter is not compared by its own name, or `ba*` would exclude every bash script. A wrapper is, so `exclude = ["ansible-playbook"]` still excludes what it did before names changed.

Tests: `TestExcludedScriptIsNotRecordedHoweverItStarts` (22 ways), `TestExcludedScriptUnderWrapperHasNoRun`, `TestLongExclusionListWorksOrIsRefused`.

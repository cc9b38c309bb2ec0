# The output and the commands of sudo

**Problem.** The shim cannot enter a setuid program, and another user must not get the script's ring. A script with one `sudo` step replayed without that step's output.

**Outcome.** The command is recorded by default, as [a step](#steps). The output of `sudo` itself is not. One release relayed it, and [that was undone](bugs/relay-hides-write-error.md). The next two sections describe that relay.

## Output

Only the last option was built; the others were rejected on paper.

| Option | Why it lost |
|---|---|
| Record `sudo` itself when root runs it | Helps only root, saves `/etc/shadow` and sudoers, and still loses the command at its change of user |
| Read the output file back afterwards | No help for a pipe or the journal, and a shared log has other writers, including excluded scripts |
| A supervisor that runs the program as its child | Changes its process ID and parent, and cannot forward `SIGKILL` or `SIGSTOP` |
| The agent copies the output | A frozen agent would block the script |
| A relay that the shim forks | About 90 more lines of C, though it would also cover `setpriv` |
| **The shim executes `reprise`, which starts a detached relay and becomes the program** | Chosen: 30 lines of C, and `record` already restores the inherited process state |

The relay appends to the events of the program's own process, so readers need no new kind of process. Two races follow. The agent would free the chunk as soon as the program ends,
and the parent's next write could overtake the relay. A slot in the ring's header makes both wait. The parent of a script's first process has no shim, so it could read an output file too early; that case gets no relay.

In three alternating rounds, 100 runs of `sudo true` took 0.72 to 0.81 s natively and 1.60 to 1.62 s recorded.

A relay's threads count against `ulimit -u`, so one starts only if there is room for 24 tasks. That is a precaution. Forks that failed near the limit were first blamed on relays,
but the previous release has them too, while many programs of an ordinary user start at once.

The first plan was to skip the relay if the arguments name an excluded script. But `sudo ./maintain.sh` can start one unseen. So any exclusion turns the relay off.
That includes `run=`, since the command may start `reprise record` with an excluded run, which then runs unrecorded on the same streams.

## Faults of the relay

The relay was the only reader of the pipes. Killing it raised `SIGPIPE` in the program, or in a daemon that it had left, and stopping it blocked them.

| Option | Result |
|---|---|
| The program keeps a read end | It blocks instead of dying, and has one more descriptor. Not built |
| The agent restarts the relay | `killall reprise` ends both. Not built |
| **For each stream a shell waits for the relay's end, and becomes `cat`. A kernel timer sends the relay `SIGCONT`** | Chosen. Bytes that the relay has read and not written are still lost. 100 runs of `sudo true` took 1.72 to 1.86 s instead of 1.54 to 1.83 s |

Only a wait for the program makes the script wait for the relay, so another write can overtake it.

## Commands

`link_sudo` puts `reprise record` before the command. The caller gains nothing, because sudo checks the new command line as it would if the script had it.

`sudo -l` alone is not enough. With `ALL, NOPASSWD: /usr/bin/id` it permits the linked command, which would then ask for a password. So a no-op is run too, which also shows that the target user reaches the same agent.
With `ALL, !/usr/bin/id` linking would run a denied command, so the original is listed too. With `ALL, NOEXEC: /usr/bin/env` the linked command lost that restriction,
so a caller whose listing has any setting for single commands is not linked. The setting was off by default: it changed what sudo logs, and `SUDO_COMMAND`.

Without edges, `echo a; sudo echo b; echo c` replayed as a, c, b. A script now registers its parent's ID, which identifies the `sudo` process. That misses the monitor process of `use_pty`.

## Steps

Turning that link on was not enough. It could not parse `su -c` or `sudo -i`, did nothing for `setpriv` or Python's `user=`, and needed a configuration that the target user can read.
The command was also a script like any other: its output was tagged apart, `sudo grep -q` failed the run, and its gap halted the replay.

| Option | Result |
|---|---|
| Let the new user keep the ring | Rejected. It holds the script's secrets, and whoever writes it steers root's shim |
| Record root's `sudo` and `su` like any program | Rejected. PAM reads `/etc/shadow` |
| Rewrite the command line of `su` | Rejected on paper. It needs the target's shell and its quoting, and `-s` changes `SHELL` |
| Make the command a process of the same script | Not built. The agent would merge two rings, and replay would start a child without a fork |
| **Root's `sudo`, `su` and `runuser` run in the shim without events, and each of their execs starts `reprise record --step`** | Kept. No option is parsed, sudo sees and logs the original command, and it runs once. The same exec serves any change of user |
| **For other users, the link** | Kept, since the shim cannot enter a program that gains privileges |

A step reads no configuration. It finds the agent through a socket beside the caller's ring, and the agent applies the policy. Ring names are visible in `/proc`, so the agent
admits only a descendant of the caller. The `sudo` of another user still requires the target's own configuration to name that agent: otherwise a user's private cluster would receive root's events.

Three things would have changed the script.

- `setpriv` executes a file with capabilities that the exec then drops, so it can run a program in a directory that the new user cannot enter. The launcher could not. The shim asks `access` first.
- `pkill -f 'sudo tcpdump'` missed a linked `sudo`. Its first argument is now the script's whole command line, followed by its path, from which sudo takes its name. The step restores `SUDO_COMMAND`.
- Under `log_subcmds`, sudo traces each exec, so a carrier with a seccomp filter makes the native one without the shim's probe.

In three alternating runs of 20 on a busy machine, root's `sudo -u nobody true` took 10 to 12 ms natively, 10 to 12 ms unlinked, and 27 to 28 ms as a step.

At first only the caller's ring knew which pipes carry an excluded script, so a step that inherited one was not recorded. [The agent now shares that](bugs/step-pipe-leaks-excluded-script.md).

Tests: `TestSudoInsideScriptReplays`, `TestStepChangesNoStatusOutputOrFile`, and those in `test/recipes/steps_test.go`.

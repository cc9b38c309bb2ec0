# Making a refusal durable

A refused script leaves no event, so its refusal file is the only evidence that it ran. The [fault check](fault-check.md) cut a host's power 101 ms after two refusals,
and the run had neither script. The file was not synced, and the agent needed up to 250 ms to spool it. Reading the code showed a second cause: in a fleet the file
was beside the socket, in `/run`, where no sync would have helped.

The requirements conflict: the refusal must be durable before the command starts, and the start must not wait for a disk beyond `admission_timeout` plus 300 ms.

## Who syncs

| Option | Result |
|---|---|
| The agent saves the refusal before it answers | Not built. It does not cover a frozen or dead agent, so the client needs its own way anyway |
| A goroutine of `record`, with a timeout | Not built. `execve` ends all other threads first, and one that waits for a disk cannot be ended, so the timeout would bound nothing |
| A second `reprise` process | Not built. It costs a start of the Go runtime, and fails under the same resource limits as `record` |
| A grandchild, so that the script has no extra child | Not built. In a container whose first process is the script, every such grandchild would return to the script as a zombie |
| A raw `clone` with no exit signal, which makes only system calls | **Kept.** The same code runs before the Go runtime has started |

The child is reaped before the command starts, unless the disk is late. Then `wait` in the script does not see it, but a `SIGCHLD` arrives: clone(2) says that such a child
signals nothing, whereas `do_notify_parent` in `kernel/signal.c` substitutes `SIGCHLD` once the parent has executed another program.

The first version of the child exceeded the linker's limit for functions that cannot grow their stack, in builds without optimization. One small wrapper for all system calls fixed that.

Single runs on ext4 on a loop device, with the default timeout of 2 s, for `record -- echo`:

| Case | Time to the exit |
|---|---|
| Dead agent | 17 ms; 24 ms as an unprivileged user |
| Frozen agent | 2.12 s |
| Dead agent, file system frozen with `fsfreeze` | 2.32 s, with the warning. The gap appeared after the thaw |

These are of the first version, which wrote one copy. The client now gives up on the agent 100 ms after the timeout instead of 300, to leave the disk 200 ms.

## Where

- **The directory is readable**, unlike before. fsync(2) says that a new file's entry needs a sync of its directory, and a user cannot open a directory of mode 1733 for that. Names are
  random and files have mode 0600, so others learn only the owner, time and size of a refusal.
- **One copy was a regression.** The first version wrote beside the socket only if the disk failed or took 100 ms. The check's `lost-spool` scenario then lost three refusals: wiping the
  agent's disk had never before removed them. Both copies are now always written.
- **Two copies need a checksum.** A copy with one inverted byte was still valid JSON, and saving it deleted the intact one.
- **The time and the boot ID are in the file.** They came from its modification time and from the agent, so two copies, or one that was read again after a reboot, would have been two streams.

## Without the runtime or the configuration

Under a low hard `ulimit -v`, `-d`, `-n` or `-u`, and with a mistake in the configuration, the command ran with no gap. Such a `record` now writes its raw arguments to the default directories.
The agent parses them with the same flags and applies the recording policy, so the command line of an excluded script does not reach the stores. A parser of TOML that needs no heap
would find directories that are not the default; it was not written.

## Faults found by a second reading

Each had a failing test before its fix.

- A valid file older than a minute was deleted as damaged if its open failed with `EMFILE`, and a flush succeeded without it. A shortage of descriptors or memory now leaves it for the next scan.
- If the disk's copy of a saved refusal could not be removed, the copy on tmpfs stayed too.
- The two directories are scanned concurrently. A flush could skip a refusal that the other scan had marked as pending but not yet submitted, and return before it was saved.

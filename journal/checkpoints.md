# Checkpoints of daemons

## Problem

A process replayed only from its start: 100 million accesses take minutes, and a real daemon's hours. One overflow made everything after it unreachable.

## What a checkpoint is

A replay has no kernel state, since the recording answers every call. So a checkpoint is memory, registers and a position in the events.

| Option | Result |
|---|---|
| Serialize the feeder and the verifier | Exact, but the recording shim has no such state, so a checkpoint after a gap would need a second format and a second restore |
| **Save only threads that have a pending call, and let each make it again** | Chosen. The shim reports the call from the saved frame, and that rebuilds what the verifier knew. A state without a pending call (inside an exec, a vfork, a signal's delivery) is passed over, and the next attempt follows a microsecond of recorded time later, doubling |
| Refer to mapped files by hash | Saves about half of a small Python process's 11 MB, but the agent would have to find each file again by its inode. Not built |
| Share unchanged chunks between checkpoints | Needs blobs and links, and so retention rules. With exponential spacing there are few checkpoints, so not built |

Of the descriptor table a replay needs only which descriptors are the script's output, so that is all that is saved.

Checkpoints from a replay are derived objects of the run, not of a recording, because the recording of a running script gets a new ID at each seal. They contain the replay shim's
variables, and libraries point to its hooks, so their names include the shim's hash. They are spaced by accesses, exponentially behind the end and at most 6.4 million apart:
uniform spacing at half a second would store 1,000 checkpoints, 11 GB, for 350 MB of events.

Running the trailing replay on the stores, like packing, would need no timer. But stores would then execute recorded code, which today only engineers' machines and workers do.

## After a gap

The libraries of a recorded process point to the hooks of the recording shim, whose address is random and whose variables are part of the state. Rewriting those pointers would mean finding
them on stacks and in registers. Instead the recording shim stays in the restored memory, and 12 bytes make its one entry point jump to the replay shim. The system call stubs already jump through `gs`.

| Way to get the memory | Result |
|---|---|
| The process writes it to the ring | Holds the process for the whole copy, and overflows the ring again |
| The agent copies while the process runs, and then only the dirty pages | No fork and no PID. It needs soft-dirty bits, which the test machine's kernel lacks, or a userfaultfd in the script. Not built |
| The agent copies while every thread is blocked, and discards the copy if an event followed | No delay at all, but a busy daemon is never idle for 0.1 s. Not built; it would suit the large, idle daemons that the fork's bound excludes |
| A fork as the script's child | `SIGCHLD` can be avoided, but `/proc/PID/task/*/children` and `psutil` show it |
| **A fork from an intermediate process, which passes its own `smaps`, `pagemap` and `mem` to the agent** | Chosen. The agent needs no privilege, and a process that is not dumpable stays unread. All parsing is in Go; the C is 118 lines |

The intermediate process shares the script's descriptor table and drops it with `CLOSE_RANGE_UNSHARE` before the fork, so the copy never keeps a socket or a lock open.

A fork cannot keep the bound of 1 ms for a large heap, so the agent estimates it and by default asks only within that bound. Such a default leaves out most real daemons, and the other
choice, one pause of 3 to 70 ms after a gap, breaks a promise that operators have been given. It is therefore a setting.

The first estimate, 0.4 ms plus 0.03 ms per MiB, was a guess, and would have admitted a Python process of 16 MiB. That paused for 1.5, 1.5 and 2.8 ms on a busy machine, so the estimate is now 0.5 ms plus 0.07 ms per MiB.
It has not been measured on an idle one.

The first design held the process's events until the memory had been read, so that the event of the fork could carry the blob's hash. That risks the next overflow. The agent now asks for a separate
event when the blob is ready, and the position is inside the checkpoint.

Other threads cannot save their registers for a fork, since they are blocked in the kernel. Each therefore runs `fxsave` whenever it releases the run lock.

Daemons in bash, Python (three busy threads, asyncio and subprocesses), Ruby, Go and Java were restored after a gap of 5 s, and printed the same as the originals. Node.js crashed at its first call:
V8 marks its heap with `MADV_DONTFORK`, so the fork had none. Such a process now gets no checkpoint. Checkpoints from a replay and snapshots are not affected, since they can lift the advice.

A test expected the output after a checkpoint to be a suffix of the whole, and failed under load. A write that another thread had begun before the checkpoint returned after it, and rightly came first.

## Expiry of a running script: designed, not built

Events before a checkpoint could go. That deletes saved data, and four things are missing.

1. **Only a checkpoint in the recording can justify it.** One from a replay is derived: any reader may write it, and an upgrade of the shim voids it, after which nothing could be replayed. The agent would have to take one
   periodically, which the 1 ms bound allows only for small processes, or a replay's checkpoint would have to carry its shim, as the recording shim's does, and be saved data.
2. **It must be proven.** A checkpoint is only known to work once a replay has run from it. Two stores would each have to replay from it to the next one, and stores run no recorded code. A signed result from two workers could stand in.
3. **A stream cannot be cut.** Its segments form a hash chain, and a recording's ID covers all of it. The agent would start new streams at each checkpoint of all live processes, so that an epoch is a set of whole streams, with its own
   links to the code that is still mapped. An epoch would then expire like a start of a reused name: by two stores' own clocks, never while the run is pinned, failed or the neighbor of a failure, and only if a later epoch with a proven checkpoint is older than the retention period.
4. **What is gone must be a gap.** Sealing would turn the missing prefix into a gap of a new kind, `expired`, which unlike `data_loss` does not keep the run. Release 0.1.0 would call it `data_loss`, so expiry has to wait until every store is upgraded.

A daemon that fails later keeps only what is left by then, which is the retention period plus one epoch.

## Found in review

- **A gate was skipped.** A restored process dropped every gate up to its last entered access, also that at the Exit of a call in progress. A daemon is nearly always
  inside such a call, so its first read could return before the write that it read. A checkpoint does not say which threads are inside an access, and a gate that is kept
  for an Exit that has passed would hide all later ones. `FindOrigin` therefore reads each thread's first Entry or Exit after the checkpoint.
- **A gob can expand 700 times**, since a thread of zeros is one byte. `Decode` first decodes the lists into elements of size 0, and refuses them if they would take more than
  8 times the gob plus 1 MiB. That takes two more passes. A recorded checkpoint may also expand to no more memory than the 512 MiB that an agent saves.

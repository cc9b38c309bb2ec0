# Interposition: the shim is the loader

## Problem

Scripts are unmodified, and replay must give them the same bytes. The prototypes preloaded a library and showed three faults of
that approach: the dynamic loader's calls and mappings precede the library; a cleared environment drops it; and Python sets,
`$RANDOM`, Tcl's `rand` and OpenSSL's generator depend on addresses, so they replayed 0 of 10 times with ASLR on and 10 of 10
with it off. Turning ASLR off on 500 production hosts is not acceptable, and it also hides bugs that depend on address order.

## Options

| Option | Cost per call (prototype) | Why not |
|---|---|---|
| ptrace | 28 µs on one core, 189 µs across cores | A paused recorder freezes the script; misses vDSO clock reads; defeats setuid |
| seccomp notification | 10 µs | The same |
| Preloaded Go library | 1 µs | Hung in 12 of 12 trials after `fork` |
| Preloaded C library, symbols only | 0.117 µs | Silently misses stdio |
| Preloaded C library, Syscall User Dispatch, patched wrappers | 3.6 µs trapped, 0.103 µs patched | The three faults above |
| **Freestanding loader**, Syscall User Dispatch, patched call sites | See `recording-cost.md` | Chosen |

## Decision

Each `execve` of the script becomes an `execve` of the shim, a static executable without libc, which maps the program and its
interpreter with ordinary recorded `mmap` calls and records the initial stack. What follows from that:

- The kernel still randomizes everything. Replay maps the recorded addresses, and keeps its own memory at `0x6000_0000_0000`,
  where Linux places nothing by itself. A first plan used the legacy layout at `0x2aaa…`; it was dropped on paper, because V8 asks
  for random addresses across the lower 46 bits and would have hit the channel arena.
- Replay needs no file system. Every `open` and `stat` is answered from the log, and mappings come from one read-only file of
  blobs. The sandbox became a seccomp allowlist of 16 calls instead of a rebuilt root.
- Leaving `AT_SYSINFO_EHDR` out of the auxiliary vector makes glibc issue clock reads as system calls, whose sites get patched
  like any other. That replaced a plan to make the shim pose as the vDSO.
- The SIGSYS handler only redirects to the entry that patched sites use, so no call is handled in signal context. `clone`,
  `vfork` and `sigprocmask` then need no special cases for the trap, and `vfork` stays a real `vfork`. The prototype turned it into
  `fork` and lost the errors of `posix_spawn`.
- The shim has its own stack, so the script's stack holds the same stale bytes when recorded and when replayed.
- Library functions are interposed by rewriting symbol values before relocation. No instruction has to be moved.
- All processes of a script share one ring of 32 KiB chunks. The prototype's ring per process cost 400 µs per fork at 256 KiB, and
  could not be created after `chroot` or a change of user.

The price is that other processes see the shim in `/proc/PID/exe`. Changing that link needs `CAP_SYS_ADMIN` or
`CAP_CHECKPOINT_RESTORE`.

## What failed

- `reprise record` is a Go program, and the Go runtime replaces ignored signals with handlers, unblocks others and opens closed
  standard descriptors before `main`. Reading the runtime's saved copies is refused by the linker. The binary now has its own
  entry point, which saves that state and jumps to the runtime's.
- The first version cached which chunks had pages, to skip `MADV_POPULATE_WRITE`. The agent returns idle pages to the kernel, so on
  a full tmpfs that cache would have led to SIGBUS. It was removed before it ran.
- Logging a write's whole buffer at entry is quadratic when a large buffer is sent in short writes. The entry holds 64 KiB, and the
  exit holds whatever more the call sent.

## Evidence

The first run of the 58-script corpus replayed 1,450 of 1,450 recordings with ASLR on, at a load average above 29 on 32 cores.

The commit that completed the main job, from the shim to the README, is tagged `baseline`:
`91ac98b44266f01e14e20c56d72810a7ffe07d87`. Later versions are measured against it.

## Resource limits and strict mode

A `ulimit -v` of 300 MB crashed the Go runtime before `main`, so the command never ran. Worse, 900 to 1,100 MB worked and 1,200 MB did not: the runtime's page
allocator reserves 585 MB and then 512 MB with `PROT_NONE`, and goes on when the second reservation fails.

| Option | Result |
|---|---|
| Raise the limit until the exec | Kept, but it helps only with a soft limit, and `ulimit -v` sets both |
| Run unrecorded below 1.4 GB | Would have stopped recording under the common limit of 1 GB |
| Answer the reservations with an unused range, through Syscall User Dispatch, while the runtime starts | Kept. The runtime later maps the few pages that it uses with `MAP_FIXED`, and starts in 224 MiB |

Below that, Go code that runs on a placeholder goroutine before the runtime executes the command unrecorded. It cannot parse the configuration, so it leaves no refusal in the run.
The ring's 128 MiB would have taken 43% of a 300 MB limit from the script, so under a hard limit the shim maps fewer chunks.

Seccomp's strict mode allows four calls, and the shim needs more to leave a trap. Leaving the recording at that point is impossible, since patched sites still
lead into the shim. So the shim enforces strict mode on the script, and installs a filter that confines the shim itself.

## Faults that a review found

- An ignored or blocked `SIGSYS` or `SIGSTKFLT` was lost at an exec, and a parent death signal and repeated environment variables at `record`'s own.
- A system call instruction that is reached both through its `mov` and by a jump was patched twice, and the first stub returned into the second's jump.
- A patch removed write permission from a writable code page.
- The shim killed the script if an agent of another release had created the ring. `record` now checks the version and refuses.
- An exec ran unrecorded without a gap when the ring could not be opened, as after `systemd-logind` removes a user's files in `/dev/shm`.

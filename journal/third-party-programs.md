# Third-party programs on the first try

The target is 99% of recordings with identical output and status and no gap. Each set has 60 new programs, each recorded five times.
An earlier set gave 280 of 300, and 295 after two fixes; `rrdtool` kept a gap for shared memory.
The next, at 5d381b00, gave **270 of 300**. The tasks of 21 of its programs fail, natively too. Six programs missed five times each:

| Program | First gap | Replay |
|---|---|---|
| `fio` | Shared writable memory; System V calls follow | Halts |
| Erlang's `escript` | 8 MiB of shared writable memory | Halts, with a divergence at `brk` |
| `xorriso`, Mono, LMDB's `mdb_load` and `mdb_dump` | 4 to 68 KiB of shared writable memory | Reports `reproduced` |
| `qemu-img` | `FS_IOC_FSSETXATTR` is not in the call table | Reports `reproduced` |

## Fixes

| Change | Gain |
|---|---|
| Anonymous shared memory is a gap, and is compared, only from the next fork on. No other process can have it before that | `xorriso` |
| Erlang's memory file `vmem` cannot grow, so its JIT maps its code once. The name is AsmJit's, whose other users may have no fallback, so the program must be `beam.smp` | Erlang |
| Mono's counters have no other writer: `mono_shared_area_for_pid` maps them read-only | Mono |
| `FS_IOC_FSSETXATTR` is in the table | `qemu-img` |

Not built:

- **A mapped file that only one process uses,** as with LMDB's lock file. A write lease shows that no other process has the file open at the `mmap`, but not that none opens it later, and holding the lease would block such a process.
  Replay would still halt at a difference, but `ls` would hide the gap. A sound version needs the agent to watch the file with inotify, and to add the gap when the file is opened or the agent restarts.
- **`fio`.** Its processes poll a System V segment and 128 MiB of shared memory between calls. Recording `shmat` would only move the halt.

# A blind trial of 60 third-party workloads

The corpus replays completely, but it was used to find the bugs. This trial estimates the rate for programs that the project has not been tuned to.
The targets were 99% of the recordings of ordinary workloads, and 90% of those of workloads that were chosen to find limits.

## Method

A model wrote the workloads. It had read the manual and the notes of an earlier trial, and neither the source nor the known issues. Each is a bash script of a few lines around Debian 12's or conda-forge's programs, and takes up to 5 s natively.
None is in the corpus or the earlier measurements of limits. The list and the criteria were fixed before the first recording.
`crun` fails natively with the machine's control groups, so Charliecloud replaced it before that.

A script writes what is deterministic to standard output and to one directory, and what varies to standard error. Its native runs agreed with each other.
Each was recorded three times as root, in its own network namespace with its own servers and a new local cluster, on three cores of a busy machine.
Two ran at once, and the bulk workloads one at a time. The servers were stopped and the working directory was deleted before each replay.

The first verdict that applies counts, and only the last one counts toward a target.

| Verdict | Condition | Ordinary, both runs | Limits, first try (`78035b03`) | Limits, after the fixes (`bb35887d`) |
|---|---|---|---|---|
| Harm | The recorded run's exit status, standard output or files differ from the native run's | 0 | 0 | 0 |
| Halt | `replay` exits nonzero | 0 | 0 | 0 |
| Silently wrong | The replay's output or exit status differs, and it says `output_exact` | 0 | 0 | 0 |
| A child did not run | The result is `partial`, or `ps` lists an unrecorded process other than `su` and `sudo` | 0 | 34 | 28 |
| Gap | The replay is equal, and the recording has a gap | 0 | 1 | 0 |
| Exact | Equal output and exit status, no gap. Caveats are allowed | **90 of 90** | **55 of 90** (61%) | 62 of 90 (69%) |

The first target was met, and the second **missed**. Thirty workloads cannot show 99%: the three recordings of one are not independent, and 30 of 30 has a 95% lower bound of about 90%.
Every replay reached the end of its script. All but the three of `proot` had the original output.
The second run is not blind. Six of its seven gains come from the fixes, and one from chance (`skopeo`).

Six recordings in each run, those of `chpst` and of `logrotate` with `su`, ran every program. The criterion counts them as failures because `ps` lists the process that becomes a step as unrecorded.
With them the rates would be 61 and 68 of 90.

## Workloads

**Ordinary:** restic; rclone; age; Miller; kustomize; promtool; logrotate; lftp; aria2; Mosquitto's clients; libmemcached's tools; ripgrep and fd; Subversion; Fossil; Augeas; PHP; Lua with LuaSocket; nmap;
swaks; sysstat; cfssl; xmlstarlet; `dpkg-deb` and `apt-ftparchive`; `mariadb-dump`; e2fsprogs; GoAccess; tshark; cpio, 7-Zip and zip; OpenLDAP's clients; inotify-tools.

| Limit | Exact 3 of 3 at the first try | Others |
|---|---|---|
| Threads | DuckDB; pigz and pbzip2; wrk; sysbench; pgbench | Erlang |
| Bulk data, up to 256 MiB | Borg; `pg_basebackup`; iperf3; `tar \| mbuffer \| lz4` | `qemu-img` |
| Other users | fakeroot | `initdb` under `su`; `chpst`; logrotate with `su` |
| Shared memory | `slapadd` on LMDB; Berkeley DB | Varnish's tools |
| JIT compilers | LuaJIT; PyPy; Deno | Chromium |
| io_uring | | `qemu-io`; plocate |
| Signals | supervisord | stress-ng; tmux |
| Containers | Charliecloud | proot; umoci and skopeo |

## Failures

| Workload | Failed first, after | Cause | Outcome |
|---|---|---|---|
| `qemu-img` | 3, 0 | It creates two io_uring rings at its start and submits nothing. The creation was the gap | Fixed |
| Erlang | 3, 0 | Its JIT compiler writes code through one mapping and runs it through another. The replay blamed `rdrand` | Both fixed |
| `chpst`, logrotate | 6, 6 | The summary said that a process had not run, although it continued as a step | The summary is fixed. `ps` still marks it |
| proot | 3, 3 | `ptrace`. The traced child's output was absent, and no line said so | The summary names it |
| `qemu-io`, plocate | 6, 6 | I/O through io_uring | Open |
| `initdb` | 3, 3 | `postgres` calls `shmat` | Open |
| Chromium | 3, 3 | Its processes communicate through shared memory | Open |
| stress-ng | 1, 1 | A call differed after a shared writable mapping, in which its processes keep their state | Open |
| Varnish | 3, 3 | `varnishncsa` maps the server's log, which could not be saved | Open |
| tmux | 3, 3 | It runs `utempter`, which is setgid | By design. The status is `reproduced` |
| skopeo | 1, 0 | "A mapped file is being modified", probably its own BoltDB cache. It recurred in 1 of 6 further recordings | Open. The replay is equal |

Recorded, `initdb` took 4 to 7 s against 0.7 s, and Chromium 9 to 16 s against 1.4 to 1.8 s.

## Decisions

**An unused ring.** Refusing QEMU's rings, as those of libuv are, could not tell them from one that the user asked for. Without `SQPOLL` or `NO_MMAP` the kernel does nothing before an
`io_uring_enter` or `io_uring_register`, and those were gaps already. So the shim records the parameters and the mapped ring, and the setup is no gap. It reads only mappings of io_uring, since another anonymous inode can be a device's memory.

**Code that is mapped twice.** Replay makes every mapping private, and its checkpoints rely on that. The shim instead keeps Erlang's file from growing, as it does for .NET, and Erlang maps its code once. OTP 25 and 29 then replay.
The first version **aborted Erlang** under `PR_SET_MDWE`, where only two mappings work. The shim now tries a writable and executable mapping first, also for .NET.
The rule names Erlang's program, since another user of its assembler library may have no fallback.

**`shmat` was not built.** A segment of up to 1 MiB could be compared as a shared mapping is. That needs a new buffer in the format, and `shmdt` has to be ordered against the `mmap` of other threads.
It might gain 3 of the 90 recordings, whose script already replays to its end.

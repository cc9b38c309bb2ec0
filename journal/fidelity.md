# What ordinary tools broke

The first corpus replayed 5,046 of 5,046 recordings, but it was written together with the product. A review of the shim against the
kernel's interfaces, and about 80 small programs that ran natively, recorded and replayed, found the faults below.

## Recording changed the script

| Fault | Options | Choice |
|---|---|---|
| sshd's seccomp filter killed its child, since the shim makes calls of its own | Fail `seccomp`, which removes the sandbox. Allow every call from the shim's addresses, which gives an exploit a way around the filter. Allow a fixed list | The list: 14 calls and one `madvise`, none of which reaches outside the process |
| After `ulimit -v 100000`, `fork` failed, because the ring maps 128 MiB | Stop recording under a low limit, which does not help the process that sets it. Raise the kernel's limit by the ring's size | Raise it, and subtract when the script reads it |
| `realpath("/proc/self/exe")` named the shim | | Also answer `/proc/PID/exe`. The first fix was incomplete: `lstat` was redirected too, so the path was no link |

## Replay reported success with other output

| Fault | Choice |
|---|---|
| `ssh` passes its standard output to a ControlMaster, which writes to it: 99 of 173 bytes were replayed | Identify streams by device and inode, for `open` and for received descriptors |
| `ping`, `su` and `sudo` are unrecorded, so their output was absent | Report it. Root now records `ping`, which gains nothing from its capabilities. Recording setuid-root programs for root also worked, and was withdrawn: PAM reads `/etc/shadow`, which would enter the recording |
| Four writers of 500 lines each came out in another order; 792 writes overlapped another | Report the count. A lock around the writes was not built: one stopped writer would block the others |
| A process that was killed in a write lost its last line | Report it. The recording cannot say whether the write happened |

Reporting was not enough for the last two, which ordinary scripts meet: parallel `ssh` in a loop, and `timeout` around a chatty command.

- **Order.** The objection to a lock falls if its wait is bounded and nothing relies on it. The shim holds a lock around each write to the
  script's streams and records the interval for which it held it. Replay sorts by those intervals and counts overlaps as before, so a lock that timed out
  costs only exactness, and says so. Rejected: the file offset after each write, which is racy and does not exist for a pipe or a terminal; and a lock on
  descriptors 1 and 2 by number, which makes the stages of a pipeline wait for each other and misses `ssh`, which writes to a duplicate.
- **A signal inside a write.** The shim already caught every fatal signal but SIGKILL, and died in the handler, one instruction after the write had
  returned. It now defers the signal until the Exit of any send is recorded. That also gives `EPIPE` before a SIGPIPE, and the byte count of a last request.
- **Left as they are.** An unrecorded program and a process outside the script are hidden components. Capturing their output needs a pipe in place of
  the stream and a process to copy it, which changes `isatty` and loses output if that process dies. Halting at a gap would fail every script that calls `sudo`.

## Replay halted

- Ansible's fact gathering and `ifconfig` (`SIOCGIFCONF`), `runuser` (`keyctl`) and `chrt` (`sched_getattr`) made calls that the table lacked.
- SQLite's write-ahead log maps shared memory. Every call is compared anyway, so replay now goes on with a private copy.
- An `exec` in a second thread was reported as a damaged recording.
- A child that was killed before its first instruction lost the link to its fork, and the replay stalled. A loop of 60 such kills hit it in 3 of 3 runs.
- An edited Python script could not print a traceback, which duplicates the descriptor of its source file.

## Preemption at a counted point

Twelve programs, four recordings each: seven Python thread pools that parse, match and render beside a heartbeat thread, three threaded `sort`s,
Ruby and Node. 39 of the 48 had a `concurrent_threads` gap, which also keeps a run from expiring, and 11 diverged: 9 `sort`s and 2 Python pools.
Replay stopped the thread after 20 ms where the recording had after 100 ms, so it had taken other locks and allocated other memory.

| Option | Verdict |
|---|---|
| A longer threshold | A Python thread that waits for the interpreter's lock beside a computing one would wait that long at every call |
| Record the registers, and find them again with a breakpoint | Millions of hits in 100 ms, and an interpreter's loop counter is not in a register |
| Record the memory that changed | Tens of megabytes per preemption |
| Compare only accesses after a preemption | Does not restore the order of locks |
| Count calls of frequent library functions, and stop at one | Chosen |

The hooks are three instructions each, on `malloc`, `memcpy`, `pthread_mutex_lock` and `pthread_mutex_unlock`. `memcpy` is the one that matters
for Python, whose small objects bypass `malloc`. With them 48 of 48 reproduce, and 8 have a gap: a loop of pure arithmetic, and `sort -n`, which
calls no function between locks. Those keep the timer, now started from the last counted step and ended by the next, so the order of locks is exact.
A waiting thread also runs after about 15 ms instead of 100 ms. The first version counted a step at which the thread had stopped only once, which is
off by one when replay stops at the next step and the recording did not; the step now begins again on both sides.

## Newer and larger programs

About 100 more programs ran, from Debian 12, from Debian unstable (glibc 2.43, the Rust coreutils) and from conda-forge (Python 3.12 and 3.14 with
gRPC, aiohttp, uvloop, asyncssh and pandas; Node 26; coreutils 9.11). None mismatched silently or hung. These halted:

| Program | Cause | Options | Choice |
|---|---|---|---|
| `cat` 9.11 | It moves its output with `splice` | Disable `splice`, which breaks callers without a fallback | Fail it on descriptors 1 and 2 only, with the error that a terminal gives. The same for `sendfile` made Ruby's `copy_stream` replay, and was withdrawn: `os.sendfile(1, ...)` has no fallback, and a changed script is worse than a gap |
| Node 26 (3 of 3), gRPC (5 of 6) | Abseil measures the frequency of `rdtsc` against `CLOCK_MONOTONIC_RAW` until two results agree, and replay's sleeps take no time | Trap `rdtsc` while recording: the shim's own vDSO clock would trap too, and a thread that blocks SIGSEGV would be killed. Fake the frequency file in `/sys`, which changes the script | Trap it in replay only, from such a clock read to the next call, and return that time. 90 of 90 reproduce. A recording whose calibration needed a third round would still diverge |
| `multiprocessing.Value`, `Barrier` | Shared memory | Share it in replay and order the semaphores, which fails for spawned children and with `--run-ahead`. Record it only when its hash changes, which misses a value that one process raises and another restores | Copy small mappings after every call that can wait |
| Ruby's `SystemStackError`, `faulthandler` | The replayed stack was larger, and there was no alternate stack | Track `sigaltstack` and the limit for each thread | Record the fault's address and frame, and set up both just before it |
| `psutil`, `ethtool -i`, `-S` | `SIOCETHTOOL` points to a structure whose size depends on its first word | Capture a fixed size, which would restore memory beyond the structure | A table of layouts in Go |
| `ss -e`, `apt-cache` | `name_to_handle_at`, `FS_IOC_FIEMAP` | Disabling the first changed the output of `ss` | Record the first and refuse the second |

Replaying CPython's own tests, 320 groups of cases from 33 modules, found one more fault: the Exit of an `fexecve` is recorded as `execve`, and replay
called the recording damaged. Reading the descriptor table found that an inherited duplicate of a stream (`3>&1`) was not replayed as output.

OpenBLAS starts a thread per core that spins, and each spins for 100 ms of its turn. On 16 cores, importing NumPy took 1.75 s instead of 0.18 s, and
with one product of 800 by 800 matrices 29 s instead of 0.21 s. It replays. Reporting one processor would fix that, and change the size of every pool.
[Threads](threads.md#spinning) has the fix.

## Edited threads

With a print added at four positions in each of 13 Python scripts of the corpus, 45 of 52 replays reproduced. A second sample took only the 10 scripts
with threads, asyncio or multiprocessing, with three recordings and up to six positions each: 159 of 177.

The guess was that a print shifts the count of steps before a preemption. Running on through added calls gained nothing by itself. A trace showed that half of
the thread failures came before the print ran: the edit had moved the `Thread` objects, so the pool joined them in another order. Waits are now
not compared. A wait that the recording lacks returns early, and if the thread then waits again, the others run through their clock reads and
futex calls until it gets its lock. That gives 164 of 177. Five of the rest print inside a pool of computing threads, which changes who takes the next
job. Eight are `multiprocessing` polling its set of children in another order, which changes accesses and so is a divergence.

An edited script that looped over clock reads or prints hung the replay: each was answered, and the watchdog saw progress. The stall timeout now
runs from the last recorded call. A `--source` for a compiled program counted as used once the shell had looked at the file, and the recorded program
ran; that is now an error.

## Output of sendfile

| Option | Verdict |
|---|---|
| Fail it, as for `splice` | Withdrawn before: `os.sendfile` has no fallback |
| Emulate it with `pread` and `write` | Exact, but it changes counts and errors, and needs a buffer and a loop in the shim |
| Make the call, then map the range of the file and record it | Chosen: the call is the kernel's. A file that is overwritten between the two gives other bytes, as it does for the reader of a pipe |

The shim first took the range from the file's position after the call. With another process seeking in the shared description, all of three replays had other bytes and claimed to be exact.
It now reads the position, passes it to the call and then sets it, which is what the kernel does too, and no more atomically. A source whose change time differs after the copy makes `output_exact` false.

A comparison of 23 kinds of output on a pipe, a socket, a file and an appended file found one more silent difference: a stream that is a regular file and is reopened, truncated, mapped or written at another
position. Applying those calls to the output file would need the original position and flags, which are not recorded, so they are reported.

Files of `/proc` cannot be mapped, so they stay a gap, which is right: a second read would differ.

## An operations team's programs

About 100 further scripts ran under `record` and were replayed with their output compared: scp, sftp, rsync and git over a real sshd, port forwarding, Ansible over ssh and with
async tasks, expect around telnet and scp, lftp, nmap, fping, mtr, iproute2, nftables, iperf3, the SNMP tools, scapy, pysnmp, pyroute2, gevent, Twisted, Net::SNMP, GNU
parallel, tmux, Subversion, nginx, Java, PHP, Deno, uv and nushell. 82 of them were recorded six times more, and 492 of 492 reproduced; at `53f87b5`, 285 of 285 did (95 scripts). 46 more modules of CPython's tests,
among them `test_os`, `test_posix`, `test_fcntl`, `test_pty` and `test_mmap`, reproduced once each. These did not:

| Program | Cause | Result |
|---|---|---|
| Ruby's `IO.copy_stream`, `os.sendfile` | See above | Fixed |
| nushell; fakeroot | `PR_GET_AUXV`; System V messages ([the call table](call-table-assumptions.md)) | Fixed |
| `nmap -sS`, `tcpdump` on an interface | libpcap's packet ring. Reading a file replays | The divergence now names shared memory. Halting at the mapping would also stop programs that do not depend on it |
| ZeroMQ | It skips clock reads and polls while `rdtsc` has advanced little | Not fixed. It takes a counter of 0 as absent, so overwriting its three `rdtsc` sequences would do, in about eight lines that the shim does not have |
| `std::random_device`, `gpg` | `rdrand` | Not fixed |
| SQLite with `mmap_size` | It writes with `pwrite` and reads through the mapping | Not fixed |
| PowerShell | .NET maps one memfd twice, to write and to execute | Halts at a gap |
| `ipcs`, `fincore` | `shmctl`, `mincore` | Halt at a gap, which now names the call |

## Not fixed

- Symmetric encryption with `gpg` diverges. So does making a key; decryption replays. With `intel-rdrand` in libgcrypt's `hwf.deny` encryption
  replays, and with `intel-rdtsc` too so does a new key. `rdrand` cannot be trapped, and which entropy a production host uses is not the recorder's choice.
- `tcpdump` reads packets from a ring of 2 MiB that the kernel writes.
- A thread that is inside a write when another thread exits the process cannot record its result, since it needs the turn.

No fault appeared with glibc 2.41 and Python 3.13 in a Debian 13 root (5 recordings of 23 processes).

The first long run of the larger corpus, with 20 jobs and about 55 new scripts per second, failed: of 4,970 scripts the agent refused 449, and 8
halted at `overflow` gaps. The agent kept each ended run open for a minute, and has since been fixed. With 8 jobs, 5,041 of 5,041 reproduced.

With 79 scripts, 5,056 of 5,056 reproduced at `202c075`, with 16 jobs on 16 CPUs at a load average of 90. In the same minutes the recording of CPython's
`test_asyncio` had a gap, which two other recordings of it did not have. The test had deleted that recording.
Four concurrent recordings at a load average of 240 all had gaps, and all were `overflow`, as in three runs of the full test. The module's `test_ssl` alone stores 600 MB
of ciphertext, and its bursts outrun the ring of 128 MiB when the agent is short of CPU; at a load average of 75 the whole module had no gap and reproduced, and so did each of its 27 parts. That is the documented bound. Raising `ring_quota`
did nothing, since 128 MiB is also the maximum. The test now accepts that one kind of gap in that module, and prints the gaps.

## Debuggers

`gdb -ex run` hung. Its `vfork` child calls `PTRACE_TRACEME`, and the next trap of the shim then stopped it for a parent that was still waiting in `vfork`. Postponing that call until the exec would
break the probes with which `gdb` and `strace` test the kernel. The process now leaves the recording at that call, which was a gap already. The first version left patched call sites leading into the shim, and a
program that traced itself and then started threads crashed, because they shared one frame. Those sites now go straight to the kernel.

## A handler that was removed too soon

One of 10,070 recordings of the corpus died of `SIGALRM`, which it never does natively. A worker had deferred the signal and waited for the run lock, while Python's main thread restored the default action on its way out.
Running the handler that was current at the arrival could enter an interpreter that is already finalized. So `sigaction` now waits until no thread has that signal deferred. A program that provokes this died 10 of 10 times, and now in 0 of 200.

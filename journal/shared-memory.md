# Shared memory that changes between two calls

[Comparing a mapping around each call](mappings.md) misses what another process stores in between. `journalctl`, a sampler of a daemon's counters and LMDB with two users all diverged.

**Traps were built, and then [removed](#why-the-traps-lost).** Commit b4ac1fa2 has their last form, and a8581219 the one for writable memory. The sections before the last describe them as they were.

## Options

| Option | Result |
|---|---|
| A private copy of each page from its first use after a call | Rejected on paper. It changes the script: a loop that waits for a flag never ends, and a sequence lock on one page accepts torn data from another |
| The real memory, and each page recorded at its first use | Chosen for bulk data. Alone it is not exact: a counter that changes every 100 µs is hit between the copy and the load in an estimated 1 or 2% of the reads |
| **The real memory, and single instructions executed with the trap flag** | Chosen for a file's first 8 KiB and the first 16 accesses after a call |

The page was inaccessible since the last event, so replay can write its content before it resumes the script. It needs the fault only to find the instruction, and Go drives that without new C.
The registers after the instruction are recorded too, which makes a load exact even if its operand changed after the copy.

Traps replaced the special case for daemons' caches.

## journalctl

It reads the header of an active journal hundreds of times for each entry. With a private journald that got 500 lines a second, `journalctl -n 200` replayed 0 of 3 times before, and took 0.05 to 0.25 s.

| Variant | `journalctl -n 200` | The whole journal, of 14,000 to 33,000 lines |
|---|---|---|
| A burst of 200,000 single instructions | 2 of 2 replay; 2.7 to 2.9 s | 12 to 13 s; the replay was stopped after 15 s |
| Other pages stay open while a single instruction reads nothing new | 2 of 2; 2.0 to 2.2 s. One `journalctl -f` diverged | 6.6 s; stopped after 8 s |
| **A burst of 50,000 traps of either kind** | 3 of 3; 1.1 to 1.2 s. With `-n 20`, 3 of 3 and 0.3 to 0.4 s | 1.4 s; the traps end, and the replay halts as before |

A private copy that is refreshed as a whole, at each new page and by a timer, would suit such readers better. It is consistent only for a process without writable shared memory, and was not built.

## Writable memory

The commit "Trap each use of shared memory that another process may change" also trapped writable mappings, repeated a vector load whose operand had changed, and replaced the hook at SQLite's barriers.
The kernel cannot mark a robust mutex in an inaccessible page, so a killed script would have left other users of LMDB waiting. That commit gives the kernel a second mapping and a list of its own.

LMDB 0.9.24 with `MDB_NOSYNC`, a counter and one more key in each transaction, on four cores of a busy machine. The other user is not recorded. Times are those of `record` and `replay`.

| Recorded script | Other user | Before | That commit |
|---|---|---|---|
| 1,000 reads, 0.1 ms apart | A commit each millisecond | 0 of 3 replay; 0.27 s | 3 of 3; 0.7 s and 2.2 s |
| 3,000 reads without a pause | The same | 0 of 3; 0.02 s | 3 of 3; 1.3 s and 6.8 s |
| 500 commits, 0.1 ms apart | The same | 0 of 3; 0.2 s | 3 of 3; 0.8 s and 4 to 6 s |
| 200,000 reads | None | 1 of 1; 0.11 s | 1 of 1; 0.5 s and 2.2 s |
| 20,000 commits | None | 0 of 1; 21 s | 1 of 1; 22 s and 105 s |
| 1,000 reads, 0.1 ms apart | Commits without a pause | 0 of 3; 0.3 s | 0 of 1; **133 s** |

The last row is probably starvation. A reader stores the number of the last commit and repeats that until the number is unchanged, and three traps take longer than a commit.
The budget allowed one instruction in 20 µs, about what a trap took on that machine, so it hardly ended. It is now one trap of either kind in 100 µs. The replay of that row failed because the file had grown since it was saved, which is fixed.

That commit took the client to about 7,600 lines, against a limit of 7,500, so the next one keeps only read-only mappings, and LMDB with two users still diverges.
Removing the views of SQLite and libpcap would make room, by an estimated 165 lines, and was not tried: SQLite's reader has such a loop too, gives up after 100 attempts, and takes the write lock when the two copies of the header differ.

## Why the traps lost

Recording must not change what a script does, and an inaccessible page does. A comparison of native and recorded runs found these differences:

| Use of a mapping with traps | Recorded behaviour |
|---|---|
| The signal mask of `pselect` or `epoll_pwait`, or the timeout of a private futex, lies in it | `EFAULT` |
| A buffer starts before it | The call ends at the mapping. Exempting `MAP_FIXED` left the mappings that are adjacent by chance |
| An `mprotect` fails halfway | It stays read-only, and a later store crashes |
| An AVX2 gather reads several of its pages | Replay halts |
| `/proc/PID/maps`, `process_vm_readv` or a debugger inspects it | It is inaccessible |

The shim opened the pages for the calls that it knew to reach them. That list cannot be complete: any call may follow a pointer in a structure, and a buffer's end is not among its arguments.
Opening them for every call would cost two `mprotect` calls for each, and fix only the first two rows. Repeating a call after `EFAULT` is wrong once it has had a partial effect.

The gain was short reads of an active journal, at five to twenty times their native duration. LMDB with two users and a whole journal did not replay either way.
So the shim again compares mappings around calls, with the special case for daemons' caches, and a replay that depends on a missed change halts at a gap.
The tables that moved from C to Go to make room have stayed, and so have the comparisons of native and recorded runs.

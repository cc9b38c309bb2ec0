# Mapped memory, chroots and the executable link

## Mappings that change

Replay maps a private copy of each file, so it missed every later change. SQLite with `mmap_size` and the second lookup through nscd diverged
without a gap. So did several uses of `madvise` and `mremap`, and an access beyond the end of a file.

| Option | Result |
|---|---|
| Apply recorded writes to mappings at replay | Not built. It is free while recording, but covers one process, and replay tracks no file offsets |
| Refuse the mapping where the caller has a fallback | Kept for SQLite and nscd. It is exact with any writer and size, and inference sees the reads. nscd stores an entry after it has replied, so comparing would race |
| Compare with a shadow copy at each access | Kept up to 1 MiB. A write to `/dev/null` takes 0.3 µs, 4.2 µs with 32 KiB of writable shared memory, and 177 µs with 1 MiB. The estimate for that had been 50 µs |
| Record the range of each of the process's own writes | Kept for larger mappings. It costs an `fstat` per write while one exists |
| Soft-dirty bits or write protection | Not built. Both see only the process's own stores |

SQLite is recognized by its header and by [the descriptor](bugs/sqlite-file-mmap-enodev.md), so a script that maps a database to hash it is not refused.

One comparison after each call is not enough. If the script stores B over A and another process restores A, the copy shows no change while replay still
holds B. Writable mappings are therefore compared before the call too.

### Changes between two calls

Two processes that insert into one WAL database at once replayed 6 of 12 times, against 0 of 12 with 0.1.0, and the rest halted at the gap. SQLite has no fallback for that mapping, nor has libpcap for its ring.

| Option | Result |
|---|---|
| Protect the pages, and step over each access | Not built. It keeps every order, but costs two signals for each of about 100 accesses per transaction |
| Let the users of a mapping take turns | Not built. Unrecorded users and the kernel would not |
| A private view, whose stores are published before each call and which is refreshed after it | Kept, for these two uses only. Replay is exact by construction |

A view delays stores and loads, which would break a protocol in which two processes store and then load without a call between. SQLite's has a file lock at each such point. It needs three more things:

- The tables are written before the header, and the second copy of the header before the first. Words are published in that order, and page numbers before hash slots, which recovery from a crash relies on.
- A reader loads `nBackfill` before it checks the header again. An ascending copy reverses that, so the 136 bytes are read until two readings agree.
- Only the first region is a view. It has the header, and a reader ignores entries of the others that are newer than its header.

Two recorded writers, a recorded reader, an unrecorded writer and reader, and 40 recorded writers that were killed after 0.2 s shared one database for 12 s, with checkpoints of all kinds. Every read saw a consistent sum,
`integrity_check` passed, and the 370,131 accesses replayed. The recorded writers lost most races for the write lock to the unrecorded one: 86 transactions against 3,218.

A packet ring is refreshed only at waits and at calls on its socket, since `tcpdump -l` writes once for each packet.

### Caches that a daemon rewrites

libnss_sss maps 9 MB that sssd rewrites during a lookup. `ssh` and `id` replayed 0 of 12 times once the entry had expired, and `ls` showed no gap.

| Option | Result |
|---|---|
| A default for `SSS_NSS_USE_MEMCACHE` | Kept for SSSD. It is exact, copies nothing, and the lookups become visible |
| A private view of every read-only shared mapping | Rejected. It is exact, but LMDB's readers would see new lock-table entries beside old pages |
| Copy a recently written file of up to 16 MiB, and compare it after each receive or wait | Kept for other daemons. A pure budget of 5% would skip the comparison after the second reply, so each mapping starts with a credit of about 70 ms |

The first change that a comparison finds is a listed gap. Listing every such mapping would have marked each script that maps a file it has just written.

### PowerShell and GDBM

PowerShell took 26 s instead of 0.4 s when recorded. It maps its libraries shared and read-only, and the shim compared 32 of them at each of 14,000 writes. Exempting more paths than `/usr` would only move the problem.
Mappings of old files that have not changed now get 5% of the time, which gives 0.9 s. One that is small is still compared at almost every access.

.NET also maps one memory file twice, to write and to execute its code. Aliases in replay were not built. A default for `DOTNET_EnableWriteXorExecute` in the `getenv` hook had no effect. The runtime
falls back by itself if it cannot extend that file, so the shim seals it.

GDBM maps its whole file again at each extension, and the copies overflowed the ring. Keeping the unmapped pages in the shim and in replay would serve any such program, in about 25 more lines of C. Passing `GDBM_NOMMAP`
took 4, and lets inference see the accesses. Other programs that map a growing file hundreds of times can still overflow.

`MADV_FREE` lets the kernel discard pages at any time. Ignoring it would be repeatable but could exhaust memory, so the shim discards them at once. For
an `MADV_DONTNEED` that fails halfway, replay follows `mlock` to know where the kernel stopped. For `SIGBUS`, it maps a page beyond the end of its code file just before the recorded fault.

## Chroots

An exec needs the ring and the shim by path. A descriptor of their directory would let the script leave its chroot, so the shim keeps the two files open
instead, and only from the first call that may hide them. The agent could look for mapped files under `/proc/PID/root`, but a short process has ended by then. The shim
compares its root directory with the agent's, and [sends it the descriptors](containers.md) if they differ. Comparing mount namespaces would do that for every script, as soon as systemd gives the agent one of its own.

## PID namespaces

The agent watches each process by its ID, and inside a new namespace a process knows only the inner one.

| Option | Result |
|---|---|
| Learn the outer ID from a lock on the ring | Not built. Each process would have to keep a descriptor open |
| Search `/proc` for the inner ID | Not built. It reads a file per process of the host, and two namespaces have the same IDs |
| Watch the namespace's first process in place of all others | Kept. Its parent knows its outer ID, and its end kills the rest. Only a process that cannot record its own end gets a late one |

That fails for a process that joins a namespace, whose children may outlive it, so it reports a gap. The edges of kill and exit now match IDs within a namespace,
which begins at each child with the ID 1. That process also ignores signals without a handler, which the shim had recorded as its end.

## Faults that a second round of tests found

| Program | Fault | Change |
|---|---|---|
| `bwrap` | It failed when recorded, as it has no fallback for `openat2` | The call is recorded as an `openat`, so no reader of events had to change |
| musl's robust mutex with priority inheritance | The waiter hung: musl woke it with a private futex call, and the shim waited with a shared one | The shim keeps the script's flag |
| `numpy.memmap`, LMDB with `writemap` | Files of 8 and 10 MB had changed when the agent read them | Shared mappings of up to 16 MiB go through the ring |
| `multiprocessing`'s `SharedMemory` of 4 MiB | The child's result was missed | Shared mappings of up to 16 MiB are compared after each `wait4` that returns a child. At each access that would cost milliseconds |
| A child of `vfork` that reads a flag of another thread, and `clone` with `CLONE_VM` alone | Both diverged without a gap | Both are `concurrent_threads` gaps if a call differs |

## The executable link

`pidof` and `start-stop-daemon` compare `/proc/PID/exe`. `PR_SET_MM_EXE_FILE` needs `CAP_SYS_RESOURCE`, and `PR_SET_MM_MAP`, the interface for restoring
checkpoints, needs `CAP_CHECKPOINT_RESTORE`. Either fails while the old executable is mapped, and afterwards `/proc/self/exe` no longer leads to the shim.

| Option | Result |
|---|---|
| Copy the shim to anonymous memory, and write a new file for each exec | Not built: two copies of 100 KiB per program |
| Unmap the shim for the length of the call, and execute it through `/proc/self/map_files` | Kept. The median `posix_spawn` of `/bin/true` took 1.97 to 2.30 ms with all of these changes and 2.06 to 2.27 ms before, in five alternating runs; the median difference was 0.06 ms |
| Change the link only when a program first waits | Not built. A daemon that blocks in `read` looks like any short command |
| Get the capability from a temporary user namespace | Kept for other users than root. A child with `CLONE_VM` changes the link of the shared address space, so the script stays in its namespace. Hosts may log user namespaces, so this waits for a call that daemons make, and is not tried again after a refusal. `map_files` is closed to such users, so each later exec copies the shim from memory |

## A store that the child undid

In 10,100 recordings of the corpus on a busy machine, two halted, both in one case. The parent stores a value and forks, and the child stores the earlier value again.
Mappings were compared before calls that can block, and a fork is not one. If the child ran before the parent's comparison after the fork, the memory equalled the
shadow copy, and replay kept the parent's store. They are now compared before a fork too: 600 of 600, with 48 at a time.

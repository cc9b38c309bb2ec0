# The call table, the descriptor model and the sandbox against the kernel

The table was written from memory and corrected whenever a program diverged. A buffer that it misses is not silent, since every later call
is compared, but it costs a reproduction, and only on the rare path that a recording is kept for: an error. So each assumption was read
against its source.

Sources: Debian's `linux-source-6.12` (6.12.124), `manpages` and `manpages-dev` 6.03, and the headers of `linux-libc-dev` 6.1. Paths below are in
the kernel's tree. The tests ran on Linux 7.3. Calls newer than 6.12 are known only by the numbers in `golang.org/x/sys/unix` 0.51.

## Method

| Option | Verdict |
|---|---|
| Read each entry beside its man page | Done first, and not enough: the pages say what a caller may rely on, and the kernel writes more |
| Compare sizes with `golang.org/x/sys/unix` | It had 17 of the structures, and lacks most of the ioctl ones. Replaced |
| Have the C compiler compare every size with the kernel's headers | `TestSizesAreTheKernels`. A buffer with no listed type must be an `int`, so a new entry cannot be forgotten. It found no wrong size |
| Interpret the table in Go and diff memory around a native call | A second interpreter, which could agree with the table and not with the shim |
| Make each call into poisoned memory, print a checksum of it, and replay that | `TestCallTableNamesAllThatTheKernelWrites`: 185 calls through the real shim. It fails if a call with an output buffer is not probed |
| Compare each entry with its `SYSCALL_DEFINE` | A script, run once: argument widths, and every pointer that is not `const` and has no output buffer. It found nothing more |

Against the previous table the probe diverged at 13 calls, marked **fixed** below. The first guess, that sizes would be wrong, was wrong. Most were about
*when* the kernel writes. The probe cannot reach block, serial, TUN and MII devices, `SIOCGARP`, `TIOCGSID`, `syslog` or most ethtool commands; for those only the size is checked.

## The call table

| Assumption | Source | Result |
|---|---|---|
| A failed call writes nothing, unless it fails with `EINTR` | The six rows below | Wrong. `DirectionOutAlways` now means any result |
| `select` | `fs/select.c`, `poll_select_finish` | **Fixed**: the timeout is updated after any error. The sets are written only on success |
| `waitid` | `kernel/exit.c` | **Fixed**: six fields of the `siginfo_t` are cleared also with `ECHILD` |
| `capget`, `capset` | `kernel/capability.c`, `cap_validate_magic` | **Fixed** (2): the supported version is written with `EINVAL` |
| `name_to_handle_at` | `fs/fhandle.c` | **Fixed** (2): `EOVERFLOW` returns the required size and the mount ID, and `AT_HANDLE_MNT_ID_UNIQUE` makes that ID 8 bytes |
| `socketpair` | `net/socket.c` | **Fixed**: the descriptors are written before the sockets are created |
| `sched_setattr` | `kernel/sched/syscalls.c`, `sched_copy_attr` | **Fixed**: `E2BIG` writes the size |
| A null buffer means that its length is not written | `net/socket.c`, `move_addr_to_user`; `net/netlink/af_netlink.c`; `net/core/sock.c` | **Fixed** (3): `getsockname`, `getpeername` and `getsockopt` return the required length. `SO_PEERGROUPS` does with `ERANGE` |
| `clone` writes only thread IDs | `kernel/fork.c` | **Fixed**: `CLONE_PIDFD` writes a descriptor |
| `select` reads `nfds` bits | `fs/select.c`, `core_sys_select` | **Fixed**: it reads no more than the descriptor table has, so a set may be shorter. The shim zeroed a buffer that ended in unmapped memory, and now keeps its readable start |
| `poll` writes `revents` when it is interrupted; a sleep writes its remainder | `fs/select.c`, `do_sys_poll`; the probe | Holds |
| A result may exceed the buffer | recv(2), `MSG_TRUNC`; `kernel/groups.c`; the probe for `getxattr` and `keyctl` | Holds: the shim takes the smaller |
| A returned address length may exceed the buffer | `move_addr_to_user` | Holds |
| `recvmsg` writes the name's length, the control length and the flags | `net/socket.c`, `____sys_recvmsg` | Holds. With a null control buffer the kernel also zeroes its length, which is not replayed |
| All messages of `recvmmsg` have the first one's room for a name | `do_recvmmsg` | Wrong, and left: a later, larger name is cut, and replay diverges if that matters |
| The length of `getsockopt` is in bytes | `net/core/filter.c`, `sk_get_filter` | Wrong for `SO_GET_FILTER`, and left: a variant has one selector, and its number is also `IPV6_V6ONLY` |
| `setsockopt` writes nothing | `net/ipv4/netfilter/ip_tables.c` | Wrong for the counters of legacy iptables, and left |
| `prctl` writes only for the listed options | `kernel/sys.c` | Holds, but for `PR_SET_MM_MAP_SIZE`. `PR_GET_AUXV` was missing; see below |
| `fcntl` | `fs/fcntl.c`, `do_fcntl` | The write hints were missing, and `F_GETOWNER_UIDS` still is |
| The terminal and file ioctls that are listed as commands write nothing | every `put_user` and `copy_to_user` of `drivers/tty/{pty,tty_io,tty_ioctl,tty_jobctrl}.c` and `fs/ioctl.c` | Holds. Nine terminal and socket requests were added |
| `ETHTOOL_GFEATURES` fills the count that it returns | `net/ethtool/ioctl.c` | It may fill less. Capturing too much is harmless, as the bytes are restored to what they were; so too for version 1 of `capget` |
| The six listed futex operations change no memory | `kernel/futex/syscalls.c`, `do_futex` | Holds. The others are gaps |
| `sendfile` leaves the offset after the bytes that it sent | `fs/read_write.c`, `do_sendfile` | Holds, for the pointer and for the file's position |
| The payload of a receive is what the peer sent | tcp(7) | Wrong with `MSG_TRUNC` on TCP, which discards it. Replay is exact; `dump` shows the buffer's old bytes |
| `MADV_DONTNEED` can be repeated in replay | madvise(2); `mm/madvise.c` | Only for private memory and stored files. Replay zeroes a shared or recently written mapping, which the kernel refills, and does not repeat `MADV_REMOVE`. Left: it needs a model of every mapping |

Not compared at replay, by design: the mode of `open`, and what `setsockopt`, `utimensat` and the setting ioctls read. They can differ only after an edit.

Every call up to `listns` is now recorded, disabled or named as unsupported, except the obsolete ones and those that need a disabled call first.
System V message queues were added for `fakeroot`.

**`PR_GET_AUXV`** was found by reading `kernel/sys.c`, and then in nushell, which halted there in 2 of 2 recordings. Recording it would not have been enough. The
kernel's vector is the shim's, with no `AT_BASE` and with the vDSO, and rustix reads the ELF header at both addresses (`src/backend/linux_raw/param/auxv.rs`).
The shim answers with the program's vector instead: 3 of 3 reproduce. `PR_SET_MM_MAP` would also correct `/proc/self/auxv`, but needs every other field of the
address space and `CONFIG_CHECKPOINT_RESTORE`.

## The descriptor model

| Assumption | Source | Result |
|---|---|---|
| A duplicate does not inherit close-on-exec, and `dup2` onto itself does nothing | dup(2) | Holds |
| `close_range` always acts | `fs/file.c`, `__close_range` | **Fixed**: unknown flags fail first |
| `/proc/self/fd/N` opens the same description | `fs/proc/fd.c`, `proc_fd_link` | **Fixed** for regular files: it opens the same path, with new flags. Pipes, devices and the script's streams keep their identity, which their edges need |
| Only descriptors 1 and 2 and their duplicates write output | A terminal or an inetd socket is also descriptor 0 | **Fixed**: such output was absent while `output_exact` was true |
| `SCM_RIGHTS` installs as many descriptors as the message says, with `MSG_CMSG_CLOEXEC` | `net/core/scm.c`, `scm_detach_fds` | Holds, also when truncated. Only the script's own streams are tracked, and not through `recvmmsg` |
| A repeated `connect` is no new connection | `net/ipv4/af_inet.c`, `__inet_stream_connect` | It returns 0, not `EISCONN`, the first time after the handshake. The index already used the first call. The model's own field for it was wrong and unused, and is gone |
| A stream socket gets its peer from `connect` | `net/ipv4/tcp.c`, `MSG_FASTOPEN` | Wrong for a `sendto` that connects, and left: it has no peer and no edges |
| An epoll registration belongs to a descriptor | epoll(7) | **Fixed**: it belongs to the description, so readiness could name another one that reused the number. It now gives no edge then. A deletion also scanned every registration |

## The sandbox

| Assumption | Source | Result |
|---|---|---|
| An `RLIMIT_CORE` of 0 prevents core dumps | core(5); `fs/coredump.c` | **Fixed**: not if `core_pattern` is a pipe, so a crash gave recorded secrets to the host's collector. A limit of 1 stops both kinds. `PR_SET_DUMPABLE` would too, but keeps a debugger out |
| The new mount namespace is empty | mount_namespaces(7) | Wrong: it is a copy. The docs said so and are corrected; the filter allows no call that takes a path |
| The template dies with `reprise` | prctl(2); `kernel/cred.c`; pid_namespaces(7) | Holds, as its creating thread is locked. The signal was set only by the first command, and is now also set before the exec |
| The low 32 bits of the flags of `clone` are all that count | `kernel/fork.c` | Holds |
| `CLONE_PARENT` works in the sandbox | `kernel/fork.c`, `copy_process` | Holds: only the first process of a PID namespace may not use it, and the template does not |
| x32 calls cannot pass the filter | seccomp(2) | Holds: numbers are compared whole |
| The code file cannot be made writable | mmap(2); `mm/mmap.c` | Holds: a read-only descriptor clears `VM_MAYWRITE` |

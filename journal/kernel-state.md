# Order through the kernel's configuration

## Problem

Two scripts ran `ip route show` and then `ip route add`, and the second add failed with `EEXIST`. The index had no edge between them, so a
replay could show the refusal before its cause and still say `reproduced`. A netlink socket has no peer address, so no decoder saw it, and
every path in `/proc` and `/sys` was ignored. Retention would not have kept the other script's run either.

## Options

| Option | Result |
|---|---|
| A netlink decoder, with the kernel as a hidden component | Not built. Each `getaddrinfo` would list the kernel in `peers`, and a dump is a wide request, which stops the division into periods. It covers no ioctl |
| A key for each route, address or rule | Not built. A dump, a longest-prefix lookup and the check of a gateway read many entries, and the argument of `SIOCADDRT` is not recorded |
| One key for each table, as requests like those to files | Chosen. All users share one clock, so a surplus edge is still a true order |

`model/kernelstate` maps netlink types, ioctls and paths to twelve tables, for both the index and retention. A use of a table also reads the
tables whose changes alter it: routes depend on addresses, and those on links.

## Details that decided something

- **A refusal is a read.** The kernel applies changes under one lock, so the sends of a close race overlap. As two writes they would be
  ordered by their entries, which may be wrong. The decoder holds a change back until the next access, and emits a read if that receives an error.
  That also covers the empty `RTM_NEWLINK` with which `ip link` probes the kernel.
- **Namespaces.** A script's registration has the inode of its network namespace, and `setns` gives that of its descriptor. The inode after
  `unshare` is not recorded, so such a namespace counts as its creator's, and one that is entered through `/proc/PID` counts as both. Links are one table for
  the host, since a veth pair spans two namespaces.
- **Implicit readers.** Every packet depends on the routes. A request for each `connect` would add five operations to it. Counting only the first
  of a process missed every poll through a firewall, and all of loopback. Each such access is now a signal of 32 bytes, which a binary search places
  between the changes of each table. The mixed run changes none, and its index took 12.7 s with the signals and 12.6 s without (one run each).
- **The reads of a change.** A change of a route also reads the links. Reads count at their exit, which moved the whole request there, so a
  notification that arrived before the `sendmsg` had returned preceded it. Those reads now count at the entry.
- **Unrecorded tools.** `mount` is set-user-ID, and `sudo` hides `ip`. Their `execve` counts as the change, by the words of the command line.
- **Hard links.** `unlink` records no inode. Matching the `st_ctime` of a later `stat` with the time of the call seemed to suffice, but `stat -c %h`
  asks `statx` for no time. So the inode also comes from the check that `rm` and `mv` make first.

Four scripts that added the same 60 routes at the same instants got 180 `write_read` edges, as many as there were refusals. Half of them overlapped their source, and none was rejected.

## Left open

- Generic netlink does not mark queries, except dumps. The others count as changes.
- An `unlink` without a check is not ordered against a `statx` of another name without `STATX_CTIME`.
- `races` and `history` show the requests, but `why` does not. Given them, it took two different sysctls for one value and reported a false non-repeatable read.

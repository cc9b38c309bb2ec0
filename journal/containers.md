# Containers on the host's agent

The agent could not open the files under another root directory, so each process copied its libraries into the ring. Twenty `curl | jq` overflowed it.
The agent's socket was hidden too, so `rdtsc` in a container's own programs went unrecorded.

| Option | Result |
|---|---|
| Open them under `/proc/PID/root` | Only a fallback after a restart of the agent. A short container has ended by then |
| Copy each file once, and remember that in the ring | Rejected. The first process would still run unscanned code |
| An abstract socket | Rejected. A new network namespace hides it |
| A shared table of the files that the agent holds | Rejected. It would outlive a killed agent, and every mapping until the restart would be lost |
| Connect before the namespace changes, and send descriptors through that connection | Kept. A dead agent shows as a closed connection, after which the shim copies again |

The shim does not wait for the agent to take a file. It sends only files that have an entry in the table of sites, which proves that the agent can read the descriptor; FUSE can forbid that.

The same loop, in bytes:

| | Ring, before | Segments, before | Ring, after | Segments, after |
|---|---|---|---|---|
| On the host | 4.1 MB | 0.42 to 0.48 MB | 4.1 MB | 0.42 to 0.43 MB |
| `bwrap` with a bind mount | 223 to 229 MB, and gaps | 113 MB | 3.6 MB | 0.31 MB |
| `bwrap` on a new overlay mount | 231 to 236 MB, and gaps | 115 to 119 MB | 3.6 MB | 0.31 to 0.32 MB |

The container takes less because it has no `/etc`.

Each overlay mount has its own device number, so its files are scanned and hashed again, which added about 0.1 s to that loop. The copies in the agent's memory are shared by hash.
The cache of files used to be emptied when it was full. That would have lost a file between its message and its event, so it now evicts one entry.

## Scripts that start inside

The agent refused them because it could not watch their children. Translating each inner PID needs Linux 6.11 or a scan of `/proc` for each child. Instead it watches the namespace's first process, as for
[namespaces that a script creates](mappings.md#pid-namespaces). In a container that runs for weeks, a killed child would then have kept its script running, so the parent's recorded `wait4` now ends it.
That missed the child of `timeout -s KILL`, which dies with its parent. For an orphan the agent does scan `/proc`, once.

## Mounts that a script removes

`umount` failed after a program had run from a private mount, or a large file was read there, because the agent held the descriptor. A new tmpfs also repeats the device and inode
numbers of the last one, so an unpacked program was taken for its predecessor. The change time now tells those apart, and a sent file is copied at once.

| Option for large files | Result |
|---|---|
| Close the descriptor when the ring shows an `umount2`, which the shim retries | Failed. Debian's `umount` is setuid, so it is not recorded, even for root |
| Hold it only once payloads are omitted | Rejected. It would avoid a gap by making the script fail |
| Reopen it by file handle on the host's mount, and leave other new mounts alone | Kept. The price is that an image on a fresh automount overflows as it used to |

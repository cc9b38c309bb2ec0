# Running under systemd and on hardened hosts

## Problem

The units had passed `systemd-analyze verify`, and the package's test ran its binary, but no node had ever run under systemd.

## Method

A minimal Debian 12 from `debootstrap`, with no compiler, booted by `systemd-nspawn` with a private network. It installed the package and followed
the fleet set-up of the operations page: three stores, an agent and a worker as units. One user recorded, and another replayed, locally and on the
worker. A script then ran as a unit under each of 13 settings, from `User=` to `DynamicUser=`, `SystemCallFilter=@system-service` and
`MemoryDenyWriteExecute=`. Mount and kernel settings were tried in namespaces. This is not part of the tests, because it needs root and a mirror.

## Results

| Case | Result |
|---|---|
| Install, reinstall while running, remove | Worked |
| 12 of the 13 settings | Recorded and replayed |
| `RestrictAddressFamilies=AF_INET` | A `refused` gap; the recipe now says to allow `AF_UNIX` |
| `noexec` on `/dev/shm`, `/tmp` and the home; `hidepid=2`; `vm.memfd_noexec=1` | Recorded and replayed |
| `vm.memfd_noexec=2` | **The script ran unrecorded with no gap, and `doctor` passed.** Every failure to start the shim now leaves a refusal |
| The ring deleted, as logind's `RemoveIPC=yes` does to a user's files in `/dev/shm` at logout | **Every later `exec` ran unrecorded with no gap.** That is now a gap, and rings belong to the agent |

The guess had been that the system call filter or `MemoryDenyWriteExecute=` would break the shim. The two faults were instead in the paths that give up.

## Keeping logind away from the rings

| Option | Why not |
|---|---|
| Rings under `/run` | It is a tenth of the memory by default, less than `host_ring_quota`, and read-only under `ProtectSystem=strict` |
| Mode 0666 and a secret name | The name is the script's ID, which is not a secret |
| Telling users to set `RemoveIPC=no` | The default has to be safe |
| **Owned by the agent, with an ACL for the script's user** | Chosen |

A local cluster's files belong to its user, so it still does not survive that user's logout.

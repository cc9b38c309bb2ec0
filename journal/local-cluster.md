# The local cluster: addresses, process tracking and the first start

**Problem.** The first `reprise record` starts four background nodes. Tests and users run many homes on one machine, fifty `record`s
may start at once, and the caller goes on to become the script, so it must end up with no children and no changed descriptors.

The alternatives below were rejected by reasoning, not built.

## Addresses

| Option | Why not |
|---|---|
| Bind port 0 and store the result | While the cluster is down, another home or any outgoing connection can take the port |
| New ports at each start | Stores need each other's addresses before any of them starts, and a restart of one changes the running nodes' configuration |
| A machine-wide registry of ports | Needs a file that every user can write, and leaks an entry for each deleted home |
| **One loopback address for each home** | Chosen. Linux routes all of 127.0.0.0/8 to loopback |

The address is a hash of the home's real path and is not stored, so a home copied with `cp -a` runs beside its original. The ports are
random, below the ephemeral range, and probed once, which only guards against servers that listen on all addresses. Two homes collide
if they share one of 16.6 million addresses and their 7 of 10,000 ports overlap: about 1 in 10^10 for a pair. Certificates name nodes
instead of addresses, so a moved home needs no new ones.

## Tracking processes

A PID file goes stale, and `kill(pid, 0)` succeeds for a zombie, which lasts forever in a container whose init reaps nothing. Each node
instead holds a POSIX record lock: the kernel drops it at exit, and `F_GETLK` returns the holder's PID, which `flock` does not. Signals go
through a pidfd that is checked against the lock after it is opened. A node that was killed a moment ago still holds its lock, so
`cluster up` reconciles in a loop instead of checking once. Deleting a home would orphan its nodes, so they exit when their lock file goes.

## The first start

`record` runs `reprise cluster up` as a subprocess and waits for it. Had it spawned the nodes itself, they would be children of the
script, and a script's `wait` would block forever. The subprocess marks all inherited descriptors close-on-exec: otherwise a node keeps
the lock of `flock FILE reprise record ...`, or the pipe of `$(...)`, for its lifetime.

A `record` that finds the configuration already written cannot tell "starting" from "stopped on purpose", where it must be refused. A
marker file, created before the configuration and removed after the first start, tells them apart.

## Measurements

Seven runs each, in new homes, on a shared 32-core VM at a load average of about 50. Wall time of the command, in milliseconds:

| Operation | Median | Range |
|---|---|---|
| First `cluster up`, with certificates | 126 | 118 to 154 |
| `cluster up` after `down` | 83 | 74 to 111 |
| `cluster up` with all nodes running | 24 | 19 to 36 |
| `cluster down` | 35 | 32 to 44 |
| 50 concurrent first `record --required -- true` (none of 350 refused) | 618 | 414 to 661 |

## The admission timeout

Both defaults below were later replaced by one of 2 s; see [recording-at-scale.md](recording-at-scale.md#admission).

With the whole test suite running on two cores, 8 of 50 concurrent first `record`s were refused at the fleet's timeout of 200 ms. Local
stores share the scripts' CPU and disk, which a fleet's do not. Eight busy loops alone reproduced no refusal. Six busy loops in sessions
of their own, and two writers that sync 32 MiB in a loop, all on the same two cores, did. Four alternating runs of 50 scripts each:

| Variant | Refused | Seconds for all 50 |
|---|---|---|
| 200 ms | 5, 1, 15, 3 | 6.7 to 8.9 |
| 200 ms, and only one `record` runs `cluster up` while the others sleep on a lock | 9, 11, 7, 1 | 6.0 to 8.8 |
| The same with 1 s | 0, 0, 0, 0 | 5.8 to 9.3 |

The first guess, that the 49 redundant `cluster up` processes starve the stores, was wrong, and that change was dropped. A local cluster
now waits 1 s. The cost is that a script starts up to 0.8 s later while two stores are frozen.

## Mistakes

- A store first counted as ready once it could confirm writes. Then `cluster up` could return, and a rolling restart proceed, while an
  empty store was still copying. Ready now includes having caught up from both peers.
- `cluster down` first read the configuration, so a typing mistake in it left nodes that no command could stop.

## Open costs

- Nodes inherit the resource limits, priority and control group of the `record` that starts them. Start a cluster that must outlive a
  systemd unit or a login session from outside it.
- The Prometheus client and its protobuf dependency take 2.0 to 3.6 ms of the 5.7 to 6.4 ms of package initialization in every
  `record` (`GODEBUG=inittrace=1 reprise version`, five runs, same load). Avoiding that needs a second binary or an encoder of our own.

# Replay on a busy machine

## Problem

`test/workers` twice failed with loopback TLS handshakes that took over 5 s, at a load average above 130. Running fewer cases at once hid
that. The question was whether replay starves a machine, and whether a starved replay reports faults that are not there.

## Who waited, and for whom

A sampler read `/proc/*/task/*/schedstat` while `test/workers` (six cases at a time) and `test/corpus` ran on 10 cores.

| Processes | CPU time, s | Waiting for a core, s | With the new probe: CPU, waiting |
|---|---|---|---|
| Workers | 59 | 413 | 56, 197 |
| The test, which is every case's network | 36 | 122 | 33, 72 |
| Stores | 27 | 90 | 21, 58 |

Each column is one run. Spinning was the suspect, but nothing spins without an idle core. Two other things added up:

- **The speed probe** ran a thread on every core of every worker, while the same replay made its handshakes. On 32 cores, 17 cases of three
  workers are 1,632 runnable threads. It now runs two, and adds the idle cores from `/proc/stat`.
- **Autogroups.** Each `setsid` makes a scheduling group with the weight of the whole test session. Stores, agents and sandboxes have one
  each, while all test binaries and workers share one. At the worst moment the session's threads waited 26 times as long as they ran, and the
  others 3.6 times. The sandbox keeps its own session, so that hundreds of scripts cannot outweigh the poller and the worker's connections.

The timeout itself was not reproduced, so this cause is measured but not proven. Eight cases of the old build, with `GOMAXPROCS=32` beside 20 busy
sessions on 10 cores, had neither failed nor ended after 70 s; with only the probe changed they passed in 67 s. With the handshake's timeout also
raised to that of any reply, two copies of the package, with all cases at once, passed on 8 cores of a machine with a load average of 140 to 200.

## False reports

| Timer | Fault | Now |
|---|---|---|
| A script makes no call | Real time. A computation that got a twentieth of a core became a divergence | CPU time while the process is runnable, and real time while it sleeps |
| An edited script makes only added calls | The same; one of six copies of the tests on 4 cores failed on it | CPU time, plus 50 µs for each call |
| The sandbox or a probe does not answer; a worker's lease; its revocation check | Expired while the waiting process itself was suspended | `internal/base/stall` |
| An idle loop does not start | Failed the replay | That core is only slower |

A Perl loop of half a second, replayed on one core beside 60 busy sessions, was reported as "made no call for 24s" before, and now reproduces in 38 s.
A process that has not run its first instruction has no known PID, so its wait still counts as real time.

## CPU quotas

`GOMAXPROCS` follows a cgroup's quota, but `/proc/stat` shows the host. With a quota of 4 on 32 cores, each of five replays could reserve
3 cores and spin on them, and so throttle everything in the container. The replays now divide the quota, and an interval in which
`nr_throttled` grew, in their cgroup or an ancestor, has no idle core. This is tested with copies of the kernel's files, not under a real quota.

## Why replay is slower without idle cores

Ten of 100 scripts on one key-value store (170,000 accesses), on 10 cores; seconds, two runs each. The busy loops number ten.

| | Idle | Loops in the same session | Loops in a session each |
|---|---|---|---|
| As committed | 0.55, 0.51 | 1.99, 1.73; later 1.61, 1.67 | 4.52, 4.67; later 5.07, 4.58 |
| A time slice of 100 µs (`sched_setattr`) | 0.52, 0.55 | 1.44, 1.43 | 4.43, 4.44 |
| Confined to one core | | 1.59, 1.70 | 4.56, 3.08 |
| Confined to two cores | | 1.71, 1.88 | 3.76, 3.38 |
| Two cores and the short slice | | 1.63, 1.93 | 3.28, 3.26 |
| `--run-ahead` | | 0.62, 0.57 | 2.01, 1.84 |

One core does as well as ten, so the replay is bound by its fair share and by wake-ups, and not by where it runs. The short slice gained a
fifth in one series and nothing in the next. Neither it nor the confinement was kept.

## Assumptions and their sources

The manual pages are those of Debian's `manpages` 6.03, and the kernel's documents those of `linux-doc-6.12`.

| Assumption | Source | Result |
|---|---|---|
| `FUTEX_WAIT` compares and sleeps atomically, takes a relative timeout and may return early; across processes it must not be private | futex(2) | Holds |
| The kernel sets bit 30 of a robust futex whose low 30 bits are the dying thread's ID | `robust-futex-ABI.rst` | Holds |
| Affinity belongs to a thread, is inherited, and is silently cut to the cpuset | sched_setaffinity(2) | Inheritance was missed twice. A thread created during a move kept the old cores, and a sandbox that a worker started during another replay's reservation kept the few unreserved ones. Both are fixed, except for a `clone` that spans two listings |
| Over 1,024 possible cores, `sched_getaffinity` fails | The same | Nothing is then reserved |
| `/proc/PID/task/TID/children` is complete | proc(5) | Not while children exit. A missed process keeps its cores until the next placement |
| Idle and iowait times only grow | `filesystems/proc.rst` | iowait may decrease; differences are clamped |
| `GOMAXPROCS` is the quota rounded up, and setting it ends its updates | `go doc runtime.GOMAXPROCS` | Holds. A worker does not notice a changed quota, except as throttling |
| A parent's quota throttles a child; `nr_throttled` is in `cpu.stat` of both cgroup versions | `sched-bwc.rst`, `cgroup-v2.rst`, cgroups(7) | Was not considered; see above |
| A lock belongs to the open file description, and a read lock needs only read access | fcntl(2) | Holds |
| A batch task does not preempt, and `sched_yield` runs another task | sched(7), sched_yield(2) | Promised only as a "penalty", and unspecified for the normal policy. Both affect only speed |
| A zero `it_value` disarms a timerfd | timerfd_create(2) | The pacer never sets one |

Workers do not use gRPC. Their streams are calls of `internal/fleet/transport`.

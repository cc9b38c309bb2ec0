# Checking the promises on the two workloads

The fault check verifies every access of two C programs. It never ran a search across runs, a causal set or a follower's backlog under the loss of a group.
The workloads had those features, but read their runs only after all nodes had recovered.

## Decision

The schedule `outages` fails whole groups, followers, agents and workers at once, while clients run commands. Every command and reply is saved, and judged afterward against what the scripts printed.
A reply with exit status 0 and no warning claims to be complete. Three of the four bugs below show only in a reply during a fault, so checking after the recovery would have missed them.

## Runs

All had five cores of a shared machine, and preceded the fixes.

| Workload | Disks | Result |
|---|---|---|
| Cron, 3 hosts, 400 starts; mixed, 2 hosts | The machine's, with an I/O pressure of up to 60% | 27 cron runs and 6 mixed scripts were refused outside an outage, each with its gap. [A reversed guess](bugs/queue-length-reverses-distant-pushes.md) |
| The same | tmpfs | No such refusal. Mixed passed. [A silent omission](bugs/search-omits-group-that-fails-midway.md) in cron |
| Cron, 5 hosts, 1,040 starts | tmpfs | Passed |
| Mixed, 3 hosts, 2 million accesses, on saturated cores | tmpfs | [An unbounded wait](bugs/command-waits-for-slow-follower.md) |
| Cron, 980 starts, retention of 20 s, on saturated cores | tmpfs | [The other side of a failure expired](bugs/last-selection-precedes-index.md) |

After the fixes, the two cron commands of [the page](../docs/promises.md) passed one run each. The first mixed run shared its cores with those, and reached the runner's limit of 570 s with no violation and four checks left. The second passed.

The move to tmpfs changed the test's conditions: six stores had shared one saturated disk with other builds, and two did not confirm within 2 s. The brief permits a refusal then.

One check was wrong at first. It required `logs` to give a prefix of the output, but `logs` continues after the part that an absent group has. If it warns of an `unverified` gap, a subsequence is now required.

## Earlier runs of the fault check

With seed 1, the default load and an `admission_timeout` of 1 s, the 20 scenarios ran at `263c219`, three at a time on a virtual machine of 32 vCPUs, with upgrades from `bf99529`.
They checked 46 million accesses and 470,000 true orderings. All verdicts were `ok`, except for [`delay` in two scenarios](#earlier-failures-of-the-fault-check). The longest tail was under 1 ms; it was 25 ms on an overloaded machine with an earlier release.

Each row is one run on AMD EPYC virtual machines, with two groups, two recording hosts, `-scripts 4`, `retention -python` and the default `admission_timeout`.
The reader's and the hosts' files lack the second group. Clocks were stepped with `date -s`.

| Commit | Setup | Accesses saved | Small runs kept, expired, removed | Verdicts |
|---|---|---|---|---|
| `4bab18f` | Retention of 72 h. Six store machines of 2 vCPUs, hosts of 4, agents at normal priority | 9.2 million | 1,470, 0, 49 | **`no-loss`, `delay` and `order` failed**; all others `ok` |
| `87d17b1` | Retention of 3 s. Three store machines of 8 vCPUs, hosts of 4 and 8, agents at the priority of their systemd unit | 7.3 million | 813, 247, 53 | All `ok`, also on three workers |

In the first run the second group joined under load. The clocks of one store of each group and of one host went 5 days ahead and then 5 days behind. Those stores lost power,
two others were partitioned, and then all six lost power. In the second run the clocks of one store machine and of the host with the small runs went 5 days ahead
and back. It had a partition, a one-way partition, a three-way partition, and power loss on one and then on all store machines.

At `5a7a8ab`, the same commands ran with three stores and two hosts in network namespaces of one machine, a retention of 3 s, a partition, a one-way partition, and `SIGKILL` of one and then of all stores.
All verdicts were `ok`, for 7.0 million accesses; 849 small runs were kept, 273 expired and 62 were removed.

A clock that is set back does not invalidate a certificate, because nodes ignore the date of its issue.

## Earlier failures of the fault check

**Three iterations exceeded the bound of 22 ms** while three scenarios shared the machine: one took 29 ms in `archive`, and two 25 ms in `full-rings`. Each scenario then passed its one run on the idle machine, with at most 8 ms. The cause is not established.

**Recovery can take over two minutes on overloaded cores.** With `archive` on four cores that also ran other tests, the stores were still scanning their runs two minutes after all had been killed, and their listings timed out.
A wiped store took 121 s to catch up in another such run, and 154 s in `add-group` on two cores. `upgrade-archive`, `upgrade-expiring`, `retention` and `add-group` each passed once on those four cores.

**`failover-retention` and `upgrade-expiring` gave no verdict** within about four minutes when they shared four cores and a saturated disk, and over 1,000 scripts of the first were refused. That showed two bugs, which are fixed.
Each then passed its one run on a quiet disk; the overload was not repeated.

**An overloaded machine delayed two starts** when `archive` was repeated at `2a8b347`. At a load average of over 300 on 32 vCPUs, two refused scripts waited 1.41 s and 1.75 s against a limit of 1.4 s.
The other verdicts were `ok`. The run was not repeated on an idle machine.

**Replay broke 2 of 126,486 true orderings** in the first run. The inference guessed the wrong order for overlapping writes from two hosts. That closed a cycle, so two edges from reads were
rejected, and those reads no longer preceded a later write. `edges --rejected` lists both edges.

**A saturated host lost events and delayed starts** in the first run. Its load average was over 20 on 4 vCPUs, and its agent's threads ran for 36 s and waited 672 s for a processor.
The result was 58 `overflow` gaps, and 23 starts of up to 2.9 s against a limit of 2.4 s. Every lost event was inside a gap. Start agents with their systemd unit, which raises their priority.

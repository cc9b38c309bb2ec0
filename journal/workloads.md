# The two workloads that define every figure

Every earlier figure came from one named run of identical scripts on a key-value store. A real fleet has mixed scripts, and thousands of unrelated runs.
On a prototype of such a load the follower gave up in its first minute, so the fast path had been measured where no user gets it.

## Where they live

| Option | Result |
|---|---|
| Extend `faultcheck`, which has a fleet and faults in Go | Rejected. Its judge depends on the access log of its own C load, and its hosts share one network namespace |
| `testbed/services` on loopback | Rejected. All peers would have one address, and all hosts one clock. Retention, clock error and the matching of connections depend on both |
| A Python package with a namespace for each node | Chosen. The scripts are mostly Python anyway, and a PID namespace ends every process, however the test ends |

## What the first runs showed

All on five cores of a busy machine.

| Run | Result |
|---|---|
| Mixed, 400 scripts, 240 s, 7.0 million accesses, 8 faults of stores and the crashes of agents | No gap. All 800 streams were identical in `logs` and in a replay |
| The same, its edges | 443,542 of 1,946,081 were `two_hops` guesses, although no service writes through to another |
| Cron, 1,440 starts at 8 a second on 1,000 keys | 1 failure. 50 starts were refused while their agent was down, and each was listed with a gap |
| Cron, 1,440 starts at 12 a second on 3 keys | 6 failures of 4 bugs, all of which replayed |

Later, on 13 cores, a mixed run of 27.1 million accesses and 9,096 processes (`--duration 360 --rate 60 --seed 2`) passed every check, with 7.6 million edges.
With an empty cache `why` took 19.6 s, and a replay of ten scripts 8.3 s. 1,800 cron starts on 2 keys gave 16 failures of all six bugs, and each replayed.

The bugs of the cron fleet have no barrier that makes two starts meet, so they are as rare as the load and the keys make them.

## Threads in the trace checker

The checker took an access's number for its position. With threads, a receive can begin before a send and end after it, and then no path leads through the process.

| Option | Result |
|---|---|
| Omit the edges of threaded scripts, as the prototype did | Rejected: a quarter of the scripts were not checked, and no path through them |
| Read the order from `dump` | Rejected: it has the payloads too |
| A second trace, of the threaded scripts alone | Chosen. It also shows that two replays interleave the threads alike |

One run of two then reported a cycle. The first guess was a gate at a reply, of which the other run had four. But those would also have shown as violations in the trace of the threaded scripts, which had none.
What fits is a request that overtook one of another thread: the checker used the gate of such an edge only for traced processes. That recording was not kept, so a unit test stands for it.

## A link, compressed time, and several machines

The first replay of a real hour took 1,131 s on separate machines, and 58 s on one. Loopback had hidden the round trips, and compressing time by the request rate alone had left a third of the processes.

| Problem | Options | Choice |
|---|---|---|
| A round trip for readers | `netem`, which the kernel lacks; a proxy in user space | The proxy. It also counts each reader's bytes, and Go tests can use it without root. It has no slow start and no loss |
| Processes in compressed time | Scale the sleeps; follow a schedule | A schedule. With scaled sleeps, the time of the work itself is not compressed, so a busy machine would still lose processes |
| Control of several machines | A coordinator with `ssh`; steps that share only a start time | Steps. They need no channel between the machines. The price is that concurrent readers begin at a fixed time, and not when the lone reader has finished |
| Comparing outputs that stay on the hosts | Hashes of both sides; the originals, compressed, with hashes of the replays | The latter. A running script replays to a prefix, and a cut to a part, so the hosts cannot know which bytes to hash |

With `--round-trip 40`, release 0.4.0 replayed two scripts of a run of 174,000 accesses and 357 processes in 27.3 s, of which it computed for 3 core-seconds (one execution, on three cores).

What the rehearsal found:

- With a host name in its URL, `curl` resolves it in a thread. The trace check assumes that a shell script's children have none, and reported 7 violations. The script now passes `--resolve`.
- The replay of a script that is still running exits with 3, as at a real gap. The check accepts that only if a selected script was running, and its output reaches the race.
- In all three small runs, on three busy cores, the time for the experiments of `why` ran out, and it named an unrelated lost update or lock wait. So the table says whether the cause is the planted one.

# Measurements of releases 0.1.0 to 0.4.0

These were pages of the manual. Most used a load in C over loopback, which hid [what a real run across a network costs](time-typical-run-0.4.0.md), so the manual now measures only [the workloads](../docs/workloads.md).
The scripts and commands that they name still exist.

## Replay performance

The figures under [All scripts](#all-scripts) were measured at `8d35d480`. Those of the whole typical run were measured with release 0.1.0.

### The recording

```sh
go build -o bin/ ./testbed/cmd/{load,checktrace} ./experiments/{sequencer,resegment}
export REPRISE_HOME=$PWD/home; bin/reprise cluster up    # needs about 100 GB
scripts/record-typical-run.sh full recorded
REPEAT_COUNT=3 REQUEST_COUNT=222000 scripts/measure-replay.sh full recorded rows
```

400 real processes share one key-value store (Zipf keys, 30% writes) and form a ring of TCP connections. Each spends 5 µs of CPU per
access, and the first one fails at the end. The run has 30.1 GB of raw events: 187 million accesses, which are 373 million events (an entry
and an exit each), and 150 million edges. It is recorded in six minutes on one host. Its events are then cut into the segments that an hour on
400 hosts would give: 400 streams and 37 million segments of 10 events. The stores hold 10,000 small runs besides.

### One machine

An idle 32-core AMD EPYC virtual machine, which also runs the three stores, with their data in memory. Each figure is the median of three runs,
with their range. The script times whole commands, and compares every script's output with the recorded one.

| Measure | Name in the script | Result | Target |
|---|---|---|---|
| 10 scripts to the failure, with an empty cache | `cold` | 8.5 s (8.4–8.5) | 30 s |
| 10 scripts, once indexed | `ten` | 8.1 s (7.9–8.6) | 10 s |
| Their first access | `first` | 0.26 s (0.26–0.30) | 1 s |
| Five replays of 10 scripts at once | `five` | 13.6 s (13.3–13.9) | 60 s |
| All 400 scripts | `all` | 123 s (120–130) | 180 s |
| 10 of 20 Python scripts of the same length | `python` | 2.4 s (2.3–2.5) | 1.5 times the slowest script's CPU time |
| Two short Python scripts | `two` | 117 ms (113–147) | 300 ms more than their start-up, 26 ms |

The slowest Python script used 6.7 s of user time when it was recorded. Replayed alone, without waiting for anyone, one takes 1.1 s (1.0–1.5); by
that stricter measure the ten take 2.3 times as long, which **misses** the target. Scripts that stop at gates cannot meet it: in a run of 80,000 requests
each, the longest path through the ten has 2.1 times one script's accesses (`go run ./experiments/criticalpath -p 'load-000?' RUN 1`).

[The first replay after a failure](../docs/performance.md) has the time of a replay that starts before the run has ended.

`bin/checktrace` shares no code with the product. It found no violation in the trace of all 400 scripts: 373 million lines and all 150 million edges.
For a subset (`scripts/measure-replay.sh full recorded trace`) it also follows paths through the other scripts.

```sh
reprise replay full --trace trace.jsonl && reprise edges full --json | bin/checktrace trace.jsonl
```

### Ten scripts of the mixed run

`make mixed-run WORKLOAD_FLAGS="--hosts 3 --groups 1 --faults none --duration 175 --speedup 6 --rate 25 --tail 25"` gives ten scripts with 652 processes and 0.68 million accesses. Each figure is the median of
three runs after its end, with an empty cache, on 4 cores that also run the stores, through [a link of 2 ms](../docs/workloads.md#timing-commands). `reprise checkpoint --interval 8000` had added checkpoints.

| `--measure` | Wall time, s | CPU time, s | Memory, MiB |
|---|---|---|---|
| `replay10_cold`, from the start | 7.1 (6.9–7.3) | 24 | 448 |
| `failure10_cold`, with `--from failure` | 2.4 (2.2–2.7) | 5 | 426 |

### All scripts

Each figure is the median of three runs, with the range of the wall time, and every output was compared. CPU time includes the scripts. The recordings are from
`bin/load -keys 100000 -fail`, and `REPEAT_COUNT=3 scripts/measure-replay.sh RUN DIR all -- --run-ahead` prints both times.

These rows are from AMD EPYC virtual machines of 8 cores on shared hosts. The C load has `-processes 400 -requests 3000 -cpu 5us`: 2.5 million accesses, for which the scripts themselves need 12.7 s.
The Python load has `-python -processes 40 -requests 20000`: 1.7 million accesses.

| Load | Cores | Flag | Wall time, s | CPU time, s | Against the scripts' own | Target |
|---|---|---|---|---|---|---|
| C | 4 | `--run-ahead=false` | 9.6 (8.3–10.1) | 36.0 | 2.8 | 2: **missed** |
| | | `--run-ahead` | 5.6 (5.4–6.2) | 21.0 | 1.65 | 1.25: **missed** |
| C | 8, beside 8 busy loops | `--run-ahead=false` | 14.4 (13.3–15.3) | 40.3 | 3.2 | 2: **missed** |
| | | `--run-ahead` | 5.2 (5.1–5.3) | 18.9 | 1.5 | 1.25: **missed** |
| Python | 4 | `--run-ahead=false` | 6.0 (4.5–6.9) | 22.4 | | |
| | | `--run-ahead` | 3.0 (2.7–3.5) | 10.8 | | |
| Four shells that each run `/bin/true` 1,000 times | 8 | `--run-ahead=false` | 4.6 (3.9–5.9) | 17.7 | | |
| | | `--run-ahead` | 3.0 (2.9–3.1) | 15.2 | | |

The next rows are from an idle machine of 32 cores, with the recording in a file. They are at most a tenth of the typical run, whose targets of 65 s and 36 s are **missed** at these rates.

| Load | Flag | Wall time, s | CPU time, s |
|---|---|---|---|
| C, 400 scripts, `-requests 8930` | `--run-ahead=false` | 4.7 (4.6–5.3) | 109 |
| C, 400 scripts, `-requests 22200` | `--run-ahead` | 5.3 (5.1–5.3) | 130 |
| Python, 100 scripts, `-requests 20000` | `--run-ahead=false` | 3.3 (3.2–4.2) | 78 |
| | `--run-ahead` | 1.3 (1.2–1.3) | 28 |

The `reprise` process needs about 1.3 MB for each script that runs, and 0.8 MB with `--run-ahead=false`.

### A central sequencer

`experiments/sequencer` runs the same engine under a process that holds all gates. Release 0.1.0 **missed** the target of 5 times its speed on one machine, and the comparison has not been repeated.
[The journal](replay-scale.md#release-010-against-a-central-sequencer) has the figures.

Replay on several machines is measured in [Workers](../docs/workers.md#performance).

## Command performance

This page says how long each command takes. [Replay performance](#replay-performance) and [Daemons](../docs/daemons.md#speed) have the times of a replay.

### Inspection

`scripts/measure-commands.py RUN` executes every command on a run, checks its output and prints the times and memory. It takes the process, the keys and the
search text from the run. The table has the slowest of one or two executions, in seconds, on an idle 32-core virtual machine for the typical run and on 16 cores of a shared one for the others. Each run was indexed.

| Run | Content |
|---|---|
| Python | 10 scripts that use redis-py: 1.6 million accesses |
| Shell | 4 bash scripts with 10,008 processes: 630,000 accesses |
| Payloads | 3 Python scripts that send and receive values of up to 1.4 MB: 630 MB |
| Typical | [400 scripts, 30 GB of raw events](#the-recording), in stores that hold 10,000 other runs |

| Command | Python | Shell | Payloads | Typical | Target for Typical |
|---|---|---|---|---|---|
| `ls` | 0.03 | 0.03 | 0.03 | 0.69 | 1 |
| `ps` | 0.03 | 0.18 | 0.03 | 0.21 | 1 |
| `dump`, last 1,000 | 0.10 | 0.15 | 0.28 | 0.31 | 1 |
| `dump --json`, middle 1,000 | 0.10 | 0.14 | 0.75 | 0.33 | 1 |
| `dump -p` | 0.53 | 0.31 | 0.30 | 1.8 |  |
| `dump --errors` | 0.11 | 0.45 | 0.28 | 2.0 |  |
| `logs` | 0.22 | 0.44 | 1.11 | 1.9 |  |
| `peers` | 0.03 | 0.15 | 0.03 | 0.27 |  |
| `edges --key` | 0.09 | 0.20 | 0.03 | 1.9 |  |
| `edges -p` | 0.41 | 0.23 | 0.03 | 4.0 |  |
| `edges --rejected` | 0.03 | 0.15 | 0.03 | 0.24 |  |
| `history --key` | 0.15 | 0.62 | 0.55 | 3.1 |  |
| `history --key`, hot key | 0.31 | 0.69 | 0.51 | 5.2 |  |
| `grep` | 0.23 | 0.43 | 0.48 | 2.1 |  |
| `grep -i`, expression | 0.12 | 0.45 | 0.65 | 2.5 |  |
| `source` | 0.12 | 1.56 | 0.31 | 2.2 |  |
| `debug`, first stop | 1.84 | 11; over 15 on a busy machine | 1.83 | 4.4 |  |
| `seal` | 0.03 | 0.14 | 0.03 | 0.05 |  |
| `doctor` | 0.03 | 0.03 | 0.03 | 0.02 |  |
| `verify` | 0.48 | 0.54 | 2.88 | 21 |  |
| `export` | 0.20 | 0.30 | 3.21 | 45 |  |
| `import` | 0.70 | 1.91 | 4.30 | 49 |  |

`dump --errors`, `history --key`, `grep`, `source` and the first `logs` read every event, at about 90 million accesses per second, or 60 million if they decode requests.
The first stop of `debug` is a replay of the scripts of `why` up to the failure, and takes about as long as `replay`. `verify`, `export` and `import` process all 13 GB of segments.

The table dates from release 0.1.0, and the measurement has not been repeated. Small segments are now [chained](../docs/formats.md#chained-segment-version-2), and those decode about four times slower.

### why, races and diff

These were measured on 24 of the typical run's scripts (11.2 million accesses), on a machine with a load average of 40 to 47. They have not been measured on the whole run.

| Command | Seconds | Target |
|---|---|---|
| `why --experiments=false` | 1.3 to **3.2** | 2 |
| `why` | 4.8 to 5.5 | 15 |
| `races` | 5.1 | |
| `diff` | 7.0 | |

Large payloads make `why` slower, because it reads and verifies them several times.

### The timeline

These figures also date from release 0.1.0. The server takes 1.14 to 1.26 s for the requests that the page of `view` makes before it draws, against a target of 2 s. That is on 24 of the typical run's 400 scripts, on the idle machine, and
excludes the browser. On the whole run, an [earlier build](inspection-speed.md#figures-of-earlier-builds) narrowly **missed** the target, and the measurement has not been repeated.

On the typical run, 44 pans and zooms of the page took a median of 11 ms and at most 69 ms, against a target of 200 ms.

```sh
scripts/record-typical-run.sh full recorded
scripts/measure-commands.py full
reprise view full &                                # prints ADDRESS
go test ./test/debugger -v -run PageLatency -page ADDRESS
```

### Going back in the debugger

`scripts/measure-going-back.sh` times 200 steps back of each kind, without pauses, up to the printed stop. These figures are from one execution on 32 cores with a load average of about 130. The target for p99 is 150 ms.

| Run | `reverse-next`: median, p99 | `reverse-step`: median, p99 | First stop |
|---|---|---|---|
| A Python script with children and threads, 450,000 accesses | 50 ms, 92 ms | 49 ms, 73 ms | 9.1 s |
| 10 Python scripts on shared keys, 600,000 accesses | 43 ms, 111 ms | 89 ms, **308 ms** | 11.3 s |
| One script of the C load, 440,000 accesses | 13 ms, 29 ms | 13 ms, 28 ms | 6.1 s |

At a load average of 200 to 530, p99 was 171 to 337 ms for the Python runs, and so **missed** the target.

## Recording performance

This page says how much load an agent and a group of stores can take, and how much space a run needs. Bold figures miss their target.

Every load goes through the real shim, agent and stores, with TLS and fsync, on AMD EPYC virtual machines whose physical hosts have other tenants.
[Recording cost](../docs/recording-cost.md) has what a script pays, and [Stores](../docs/internals/stores.md#performance) the throughput of one group.

### Method

`testbed/cmd/recordload` runs scripts on one host, reads its agent's metrics and prints one JSON line. It then requires that the stores hold every access that
the agent read, that the stored accesses of each script, and those in gaps, equal the script's own count, and that two random scripts replay with the same output.
A script counts its sends, receives and sleeps; the number of its other accesses is fixed, and comes from a recording of one request. Python scripts and other commands have no count of their own.
The default scripts are the [load generator](../docs/testing.md): a C client of a key-value store with
Zipf-distributed keys, which checks every reply.

```
make build && go build -o bin/ ./testbed/cmd/recordload
testbed/cmd/recordload/host.sh burst
```

- A **typical** script makes about 325 accesses/s, one request at a time. A **burst** script makes 5,000 to 5,100 with 16 requests in flight, since otherwise the scripts and
  their servers fill 32 cores first. Each request still has its own send, receive and clock read.
- **Delay** runs from the entry of each access to its second confirmation, and includes the start of the scripts. Quantiles are interpolated in buckets that are 5 to 10 ms wide up to 110 ms.
- Rates and cores are medians of one-second samples, and include serving those samples. Memory is the peak, and excludes the rings.
- The agent has priority over the scripts, as its systemd unit arranges. Without that, a saturated host starves it and rings overflow.

### One host

`host.sh SCENARIO...` runs the three stores and the scripts' servers on the same machine. `host.sh store-loss-70` runs 400 burst scripts for 70 s, with all three stores on one disk, and erases one store.
These are three runs at commit `5a1d4db`. None had a gap or a stall, and all counts and replays agreed.

| Measure | Three runs | Target |
|---|---|---|
| Agent cores | **1.08, 1.05, 1.07** | 0.6 |
| Delay p99, ms | 71, 73, 93 | 100 |
| Delay p99 in the worst second, ms | **291, 370, 387** | 250 |

The slow seconds came before the store was erased, and their cause was not isolated. Commit `5a5e326` has since paced a store's work on a running run, and the measurement has not been repeated.

### Stored size

A run that passes has only its segments. These are their bytes per access in each store, over three runs of two minutes, including the start of the interpreters. The target is 12.

| Script | Accesses/s of each | Alone in its run on its host | Six in one run |
|---|---|---|---|
| The load generator in Python | 325 | **14.3 to 14.4** | 10.7 to 10.8 |
| A redis-py client with JSON values, and 10 ms between requests | 570 | 11.3 to 11.4 | 7.9 to 8.1 |

The first row is `check.stored_bytes` over `check.access_count` of `bin/recordload -python -processes COUNT -rate 210 -requests 12000`. The start of a Python script takes 50 to 125 KB.
A slower script takes more per access, since each segment costs about 55 bytes. A host with hundreds of busy scripts takes 15 bytes per access in one run, and up to 42 in separate runs,
because its agent [chains](../docs/internals/agent.md#saving) only some segments.

A large run that is kept also has its pack and its causal index. For the [typical run](#the-recording) each store holds the following, measured with a fiftieth of it (16 scripts, 3.7 million accesses) and multiplied by 50. The target is 6 GB.

| Segments, with a host for each script | Their size | With the pack and the index |
|---|---|---|
| 30 events each, as an agent writes them at the typical rate | 2.9 GB | **7.7 GB** |
| 10 events each | 4.3 GB | **9.0 GB** |

`experiments/resegment -chain -events COUNT` cuts a recording into such segments.

### Sizing a fleet

These results are from release 0.1.0, and have not been repeated. [The journal](recording-at-scale.md#measurements-of-release-010) has each run with its method and its misses.
`testbed/cmd/recordload/fleet.sh` runs the scenarios on several machines.

- One agent saved 2 million accesses/s for ten minutes without a gap, while a store was erased. Two of the three stores were on tmpfs.
- An agent that is offered ten times what it can take counts every dropped access, refuses new scripts, and recovers by itself.
- Scripts in separate runs cost more than in one, because each run has its own segments and must link its code in the stores first.
  With 400 interpreters that started at once as 400 runs, the p99 of the delay was 132 to 156 ms, which **missed** 100 ms.
- One group carried 4 million accesses/s without queueing. Above its network's capacity, connections stall for seconds and agents spool, so **add a group for each further 4 million**.
- 500 hosts with 3,000 scripts saved 15 million accesses/s on four groups for 66 s. 1,000 machines were not measured.
- A stream never changes its group, so the slowest group decides when a backlog is gone.

## Workers with gates

The workers are virtual machines of two cores (AMD EPYC) on shared hosts, 2 ms of round trip apart through software tunnels. Their speeds differ by up to a
factor of two. The command has eight cores. Each run was recorded on one machine by `bin/load -processes 400 -keys 100000 -cpu 5us -fail`.

| Run | Further flags | Accesses |
|---|---|---|
| `sites`, in 64 groups | `-kvstores 64 -requests 40000` | 33.7 million |
| `hot`, with one key-value store | `-requests 25000` | 21.0 million |

Times are of release 0.4.0 or an earlier one, in which `--run-ahead` had no pieces, and of `reprise replay RUN --output-directory DIR --workers ADDRESS,...` with the index built, and every output was compared. Each is
the median of three runs with their range, unless stated. The three runs on one worker used three different machines or times, and ran beside other replays on separate workers.

| Run | Flags | Workers (used) | Time in s | Speed-up |
|---|---|---|---|---|
| `hot` | `--run-ahead` | 1 | 83 (71–93) | |
| | | 16 | 7.3 (6.9–7.4) | 11.3 |
| | | 60 | 2.7, one run | 31 |
| `sites` | `--run-ahead=false` | 1 | 178 (140–192) | |
| | | 16 | 18.7, one run | 9.5 |
| | | 64 (31–64) | 12.8 (11.9–13.9) | 13.9 |
| | `--run-ahead=false --all-workers` | 64 | 11.2 (11.1–11.2) | 15.9 |
| | `--run-ahead` | 60 | 3.3, one run | |

With gates, no replay is faster than max(critical path, work / cores), counted in accesses. For the workload of `sites` that allows a speed-up of 21.5 on 64 workers
(`go run ./experiments/criticalpath -access 9us -delay 1ms sites 64`). The target is 70% of it. The default choice of workers reaches 65% and **misses** it;
`--all-workers` reaches 74%.

- The load starts with a barrier: a chain of 800 hand-offs, which takes about 2 s on any number of workers above one.
- The groups form a ring, so all run at the pace of the slowest worker, and 64 groups divide badly among unequal machines.
- With `--run-ahead=false`, `hot` gains nothing from workers. Its longest path would cross the network over 100,000 times, so one worker is used.

`scripts/measure-workers.sh RUN DIR WORKER_COUNT` starts workers of two cores on loopback and times a replay. With `SEQUENCER` set to the binary of
`experiments/sequencer`, it times a central sequencer too; [the journal](workers.md#release-010) has that comparison.

## Recording cost

| Measure | Recorded | Target |
|---|---|---|
| Added to a 64-byte `write` to `/dev/null` | 173, 132, 102 ns | 100 ns: **missed** |
| Added to a socket call | 170, 192, 177 ns | 100 ns: **missed** |
| Fork-heavy bash (four forks and two execs per iteration), share of the native rate | 69.4, 68.6, 65.0% | 88%: **missed** |
| Added to the start of `/bin/true` | 6.9, 8.3, 8.4 ms | 3 ms: **missed** |
| Unpaced redis-py, share of the native rate | 102.4, 99.4, 96.6%, each ±15 points | 97%: not resolved |

The first two rows precede the [exact timestamps](event-times.md), which add about 50 ns to each call.

These were last measured with release 0.1.0:

| Measure | Native | Recorded | Target |
|---|---|---|---|
| Added to a clock read | 32 ns | 32, 18, 17 ns | 100 ns |
| Added to a `write` while the ring's pages are new | 227 to 321 ns | 227, 203, 210 ns | 100 ns: **missed** |
| 99.9th percentile of a whole socket call | 2.3 to 4.3 µs | 9.3, 5.7, 16.0 µs | 20 µs |
| Added to the start of a script that imports netmiko | 150 to 170 ms | 28, 28, 25 ms | 20 ms: **missed** |
| Eight Python threads of redis-py ([why it is faster](threads.md)) | 290 µs per request | 187, 207, 195% | 80% |

### Against `bf99529`

The figures above are from `bf99529` or earlier. These are from three alternate runs of each commit on an idle machine of the same kind, as root, with the script's start included.

| A shell loop of | `bf99529` | `0ac132d` |
|---|---|---|
| 1,500 executions of `/bin/true`, recorded | 1.87, 1.81, 1.78 s | 1.88, 1.88, 2.03 s |
| The same, replayed | 3.53, 3.45, 3.70 s | 4.01, 3.55, 3.64 s |
| 300,000 writes to a file, recorded | 0.97, 1.13, 1.03 s | 1.18, 1.26, 1.24 s |
| The same, replayed | 1.50, 1.64, 1.49 s | 1.56, 1.40, 1.93 s |

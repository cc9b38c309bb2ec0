# The throughput and the latency of the index

**Problem.** On separate machines the index of [the fleet-wide run](time-fleet-run.md) advanced at two thirds of real time, and that of the burst at a quarter. In the typical run a command waited 10.8 s, because two failures were indexed in turn.

Everything here ran on six cores of a machine whose load average was between 30 and 130. The same build took from 2.0 to 2.7 s for a step, so only executions that followed each other are compared. **E** marks an estimate.

## The benchmark

One machine cannot record 3,000 scripts. `mixed --hosts 10 --duration 200 --speedup 8` gave 11.7 million accesses and 19,422 processes, which `BenchmarkBuild -recording FILE` indexes in two ways.

| Load | Flags | What it has of the fleet-wide run |
|---|---|---|
| Wide | `-copies 15 -speedup 0.37 -steps 30`, from step 21 on | 3,000 scripts, and as many accesses in each step. Each copy has its own servers, and there are 2.7 times as many children |
| Hot | `-speedup 5.5` | The rate of each server, from 200 scripts |

It leaves out the rest of a follower: the pack, the manifests, the states and the saving of windows.

**Wrong guess:** the live heap was thought to be the decoded blocks of 3,000 readers. Those are freed at each pause. Most of its 5 million objects were checked paths and labels.

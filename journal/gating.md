# Gating and the replay engine

## Problem

Replay must honor thousands to millions of edges without a sequencer, compare every call, and keep policy out of C.

## Options

Hand-off times and rates are from the scale prototype: 10 of 400 processes, Zipf keys, 5 µs of CPU per access.

| Mechanism | Hand-off | Accesses/s |
|---|---|---|
| Central sequencer, one round trip per access | 103 µs | 50,000 |
| A goroutine per process, blocked in a futex | 85 µs | 123,000 |
| Polling worker, script sleeps | 36 µs | 229,000 |
| **Polling worker, script spins** | 0.65 µs | 1,266,000 |
| Scripts read each other's counters (gating in C) | 0.28 µs | 1,284,000 |

Spinning fell to 29,000/s with 400 processes on 32 cores, so on shared cores scripts spin only while live processes and pollers
fit them. Longer replays then [reserved cores](replay-scale.md#the-default-mode); [now nothing does](replay-engine.md).

## Decision

- **Feed ahead, verify behind.** The feeder streams answers up to the next closed gate without waiting for the calls. The verifier
  compares the calls as they arrive, and only then advances the counter and releases output. A diverging script may receive
  answers that do not fit, but it is sandboxed and nobody observes it. Edited sources need the call to choose the answer, so they
  run in lockstep.
- **The shim is a command interpreter.** Mappings, thread creation and signal delivery are sequences of a few commands that Go
  composes. The same commands give the debugger a forked copy to run `pdb` in, with no more C.
- **Replayed threads are contexts of one kernel thread.** They ran one at a time when recorded, so a switch is a register copy
  instead of a futex hand-off.
- **Exec is a fork of an empty template process.** The sandbox therefore allows no `execve`, and starts no process from Go's large
  address space.
- **A process's death is seen through a robust futex** in its channel, which works across PID namespaces and costs no system call.
- **A gap stops one process, a divergence stops all.** The failure is usually at the tail, so the other scripts run as far as their
  gates allow.

`--run-ahead` was added later: see [replay-scale.md](replay-scale.md).

## What failed

- After a divergence the poller made one more pass before sleeping, and the verifier went on to the next queued check. A test that
  changes one recorded byte found later output being released. A failed process now drops its queue.
- An added `echo` in a bash script diverged in a later pipeline: stdio sizes its buffer with one `fstat` at the first output, and the
  added line had moved that call into the parent. With edited sources, `fstat` of a pipe is now optional.

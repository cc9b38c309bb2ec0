# Event times under a slewed clock

## Problem

The shim extrapolated `CLOCK_MONOTONIC` with the time stamp counter for up to 30 µs, at a rate that the agent measured once and lowered by 0.1%.
That assumed a slew of 500 ppm. The default `maxslewrate` of chrony is 83,333 ppm, and the kernel allows 10%. With a rate that was 8% too high,
8 to 22% of the 4,000 recorded edges of a pipe ping-pong vanished, and 2 of 3 replays were refused with a cycle.

## Options

| Option | Result |
|---|---|
| Calibrate against `CLOCK_MONOTONIC_RAW` | Not built. The rate is then right only while nothing slews: 30 µs at 8% is 2.5 µs, or ten system calls |
| Lower the rate by 10% | Not built. Time never steps back, but an exit can be 6 µs early, and so precede the entry that caused it |
| Measure the rate again at each reading | Not built. It is wrong in the window in which a slew begins or ends |
| Stamp events with `CLOCK_MONOTONIC_RAW` | Not built. Deadlines, a script's own readings, time namespaces and the samples of the stores use `CLOCK_MONOTONIC`, so each would need a conversion, and old recordings a second one |
| **Read the clock for every event** | Right under any slew and after a change of the clock source. It deletes the calibration |

The price, from `cost -rounds 9 -workloads call` on three cores of a busy machine, with the 95% interval:

| Added to | Extrapolated | Read |
|---|---|---|
| A write to `/dev/null` | 154 ns (134 to 182) | 204 ns (192 to 219) |
| A socket call | 261 ns (61 to 343) | 333 ns (213 to 467) |
| A write while the ring is new | 288 ns (265 to 302) | 327 ns (314 to 347) |

A second measurement, alternately with release 0.4.0 (`cost -rounds 15 -workloads call`, four cores, load average 107), gave 168 against 222 ns, 280 against 347 ns
and 305 against 355 ns. Two designs might avoid the cost, and neither is built. One reads the kernel's own rate from the data page of the vDSO, whose layout differs between kernels.
The other extrapolates only while `CLOCK_MONOTONIC_COARSE` is unchanged, but `adjtimex` can change the rate between two of its steps.

The ring keeps the bytes of the scale, as zeros, which make an older shim read the clock too. No event changes its form.
`TestEventTimesAgreeWithTheClockWhateverItsRate` writes a wrong scale into the ring, and found an event 15 µs out of order in the old shim.

## Bounds between hosts

A simulation of 500 corrections at 83,333 ppm, each 0.1 to 4.1 s long, found one false bound: 2.05 ms for an error of 2.41 ms. The slew ended just after
a sample, and its rest was smaller than the errors of that sample and the next. An interval beside a detected slew now has the larger bound of its two ends.
Recordings without a detected slew convert as before.

**Open.** A whole correction that is smaller than the errors of two samples and the assumed drift is not detected, and can exceed the bound by its size.
Using the larger bound everywhere would cover that, but would change the inferred edges of every old recording.

`doctor` now tests `maxerror`, as systemd does, since chrony leaves `STA_UNSYNC` set without `rtcsync`. That was not run against chrony.

# Open: a stop follows two skewed hosts that ran earlier

- **Found by:** an independent test of the fix of [a skewed third host](debugger-follows-skewed-third-host.md), of which it is a regression.
- **Symptom:** two hosts were both 100 ms behind, and had run earlier. A stop of the writer on a slow uplink showed that the reader had its value.
- **Cause:** `rankBases` prefers the largest group of agreeing clocks to the one that ran at the same time.
- **Why it stays:** the samples equal those of two correct earlier hosts and one skewed concurrent host. The opposite rank would fail with one wrong clock instead of two.
- **Test:** `TestClockShiftsIgnoreTwoEarlierSkewedHosts`, which is expected to fail.

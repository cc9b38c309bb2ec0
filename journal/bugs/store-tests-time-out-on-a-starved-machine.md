# Two tests of the stores exceeded their wait of 30 s on a starved machine

- **Found by:** two full CI runs beside other loads, at a load average of up to 210 on 32 cores.
- **Symptom:** `TestEveryFailedStartOfAReusedNameKeepsItsNeighbors` waited in vain for three restarted stores to catch up, and `TestBackupUnderLoadIsConsistentAndHasAllThatWasSaved` for its writers.
- **Likely cause:** starvation. The first had already taken 56 s for steps that need under 3 s, and the second 25 s to save one run.
- **Not reproduced:** the first passed 120 of 120 runs on a busy machine. The second passed 107 of 107, with twelve copies on four cores.
- **Change:** a writer that failed would have looked the same, since the test discarded its error. It now reports that error at once. No limit was changed.

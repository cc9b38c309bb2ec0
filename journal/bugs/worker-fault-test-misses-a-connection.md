# A test of worker faults did not cut a worker off

- **Found by:** CI, in one of four runs.
- **Symptom:** `TestTimingOfWorkerFaults/worker_cut_from_all_stores` saw a correct replay in 2 s, in which no script had to move.
- **Cause:** The test's proxy names the source of a connection by the PIDs that it knows. A worker connects to the stores at its start, which could precede the registration of its PID. That connection then counted as the command's, and stayed up. A delay of 300 ms before the registration gave the same symptom in 4 of 4 runs, against 0 of 24 without it.
- **Fix:** The start and the registration hold the mutex of the proxies. The faults, limits and assertions are unchanged.
- **Cost:** None.
- **Test:** The test itself, which passes with that delay.

# `why` compared the wall clocks of different hosts

- **Found by:** An independent test of the core.
- **Symptom:** With a clock that was 0.5 s behind, `why` named a script that had released the lock. With one that was 120 s ahead, it neither read nor named the run that had overwritten a key (why-omits-run-of-skewed-host).
- **Cause:** Each request had the wall time of its own host.
- **Fix:** An explanation converts all times to the clock of one host, through the stores that both measured. If a value or a conflict has no known writer, the search also measures the clocks of the hosts that used the peer within 15 minutes.
- **Test:** `TestSkewedClockBlamesNoFormerHolder` and `TestSearchCorrectsTheClockOfEachHost`.
- **Cost:** That search lists 30 minutes of runs, and opens one for each of up to 32 hosts. A larger error, or a step of the first host's clock, is not corrected.

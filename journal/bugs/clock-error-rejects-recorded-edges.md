# Clocks within their bounds made a long run impossible to replay

- **Found by:** A review, and then an independent test of order in long runs with delays of 0.7 s to and from the stores. A regression from 0.4.0.
- **Symptom:** 17 recorded edges were rejected, and every replay of both scripts exited with 4.
- **Cause:** A period accepted an error of 0.5 s on each host, so 1 s between two, but moved the boundary of a host by at most 0.5 s.
- **Fix:** A host may move by twice the error, and twice as far in each retry. All boundaries start earlier by the excess, so the margin keeps its evidence. The next step starts from the unmoved instant.
- **Left:** Hosts without a common store whose wall clocks differ by more than the margin can still have a backward edge, after a period of 32 million events.
- **Test:** `TestDividingARunChangesNoAnswer/pair/2`.

# The search gave up where the clock error explained the values

- **Found by:** The property test of periods, which showed reversed `likely` edges in the middle of a period. Runs of one period have it too.
- **Symptom:** Guesses that contradict the values, and cycles. A simulated counter in SQL with clocks 63 ms apart had 1,056 rejected edges among 5,796.
- **Cause:** If the learned estimate puts effects late, a request that does not fit lets only the units that it needs go first. Such a unit may follow others of its own process, on other keys. The analysis of a dead end ignored those too.
- **Fix:** The level that uses the clock error ignores that preference, and counts the predecessors of a blocked unit as part of the conflict. That run has no rejected edge now.
- **Left:** With dozens of requests within the clock error the search still runs out of work: `large-clock-error-defeats-search`.
- **Test:** `TestDividingARunChangesNoAnswer/coupled_registers/1`.

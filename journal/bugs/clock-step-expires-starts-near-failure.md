# A step of a host's clock let the starts just before a failed start expire

- **Found by:** an independent tester of the core, with a stepped clock.
- **Symptom:** the clock was stepped by two hours between two passing starts of a reused name and a failed one 4 s later. Both passing starts expired.
- **Cause:** two starts of one host were compared only by that host's wall clock.
- **Fix:** the stores' times count too, unless the host's monotonic clock shows that the starts were far apart. Those times alone would keep every start that was saved late or restored together with the failure.
- **Cost:** if one of two starts began in the first hour of another boot, and the stores got both within an hour, they count as close.
- **Test:** `TestClockStepDoesNotSeparateStartsFromTheirFailure`.

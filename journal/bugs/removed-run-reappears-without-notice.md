# A removed run reappears without the notice of `rm`

- **Found by:** an independent test of the stores, which held an agent's traffic to two stores for 0.3 s (2 of 2 runs).
- **Symptom:** `rm` saw the script's end and printed nothing. The run reappeared with a gap. It was then deleted, unless a `seal` had combined it.
- **Cause:** The agent had no confirmation of the end, so it took the tombstone for the rejection of a running stream, and continued in a new one.
- **Fix:** A combination omits a run all of whose scripts have only the tombstone of an ended script (`omitRepeatedEnds`), so the stores delete it. `rm` cannot know whether the agent has the confirmation, so the run is still listed until then.
- **Not fixed:** If a later script has reused the name, the combination keeps the repeated end with it.
- **Test:** `TestCombinationDoesNotKeepARepeatedEnd`. The `removal` scenario again repeats `rm` only if the first one announced a remainder.

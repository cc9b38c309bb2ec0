# A live replay let a killed worker pop a later job

- **Found by:** an independent test of a fix of live replay.
- **Symptom:** the scratch list lost a job that was pushed after the worker's death, and the status was `undecided`.
- **Cause:** an unanswered blocking pop counted as on time until the end of the run.
- **Fix:** it is on time only until its connection was closed or its process ended.
- **Test:** `TestPopOfAClosedConnectionTakesNoLaterPush`.

# Open: `source-added-clock-read-shifts-values`

- **Found by:** tests of `--source`.
- **Symptom:** an edit adds `time.time()` before two recorded reads of that clock, and the request that holds their values diverges. With one recorded read it does not.
- **Cause:** the added read takes the first recorded answer, since nothing tells it from the recorded one.
- **Not attempted.**
- **Test:** `TestAddedClockReadKeepsTheLaterValues` is expected to fail.

# A seal that failed kept the rest of a removed run for ever

- **Found by:** The fault scenario `removal`, on a busy machine.
- **Symptom:** After a confirmed `rm`, `ls` still listed the run, with its last events and the file that it had read. No combination existed.
- **Cause:** `seal NAME --runs RUN` listed the run again after `rm` had removed it, and saved a record that covered the stream in which the agent had continued. It then noticed the removal and failed without saving the name. The record stayed, and kept the stores from removing the remainder. If the run had no stream at that moment, the record covered all later ones.
- **Fix:** The seal fails before that record if a stream is gone, and withdraws the record if it finds that out later.
- **Test:** `TestCombinationThatRacesARemovalKeepsNoRemainder`.
- **Limit:** Records that were left earlier stay until the run is removed again. So does the summary of a failed seal of several runs, since another seal may have the same one.
- **Cost:** None.
